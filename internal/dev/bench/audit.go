package bench

import (
	"context"
	"fmt"
	"sync"

	"serafin.example/store/client"
)

const (
	auditWorkerCount = 128
	// maxUnavailableCount ends the audit of a site that is down, where each read takes the whole retry timeout.
	maxUnavailableCount = auditWorkerCount
)

// auditor rereads acknowledged envelopes at each site, without failover.
type auditor struct {
	generator *generator
	sites     []string
	clients   [][]*client.Client // by site, then tenant
}

func newAuditor(g *generator, sites []string) (*auditor, error) {
	if len(sites) == 0 {
		sites = g.siteNames
	}
	a := &auditor{generator: g, sites: sites, clients: make([][]*client.Client, len(sites))}
	for siteIndex, site := range sites {
		for _, api := range g.retryingClients {
			restricted, err := api.RestrictToSite(site)
			if err != nil {
				return nil, err
			}
			a.clients[siteIndex] = append(a.clients[siteIndex], restricted)
		}
	}
	return a, nil
}

func (a *auditor) auditEnvelopes(ctx context.Context, models []*envelopeModel, result *Result) {
	a.auditItems(ctx, len(models), result, func(clients []*client.Client, index int) (int64, error) {
		return a.auditEnvelope(ctx, clients[models[index].tenantIndex], models[index])
	})
}

// auditItems calls auditItem for each envelope at each site, with that site's clients by tenant.
// auditItem returns the number of files that it verified.
func (a *auditor) auditItems(ctx context.Context, itemCount int, result *Result, auditItem func([]*client.Client, int) (int64, error)) {
	result.Audit = &Audit{}
	for siteIndex, site := range a.sites {
		var mutex sync.Mutex
		var answeredCount, unavailableCount int
		_ = runWorkers(ctx, itemCount, auditWorkerCount, func(index int) error {
			fileCount, err := auditItem(a.clients[siteIndex], index)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				result.Audit.RecordCount++
				result.Audit.FileCount += fileCount
			case classifyError(err) == codeWrongAnswer:
				result.addWrongAnswers(1, fmt.Sprintf("audit at site %s: %v", site, err))
			default:
				if unavailableCount++; unavailableCount >= maxUnavailableCount {
					return err // The envelopes that are left count as unavailable below.
				}
				return nil
			}
			answeredCount++
			return nil
		})
		result.Audit.UnavailableCount += int64(itemCount - answeredCount)
	}
}

func (a *auditor) auditEnvelope(ctx context.Context, api *client.Client, model *envelopeModel) (fileCount int64, err error) {
	record, result := a.generator.readRecord(ctx, api, model, false)
	if result.err != nil {
		return 0, result.err
	}
	for _, step := range record.Steps {
		for _, file := range step.Files {
			if result := downloadFile(ctx, api, file.SHA256); result.err != nil {
				return 0, result.addEnvelopeID(record.ID).err
			}
			fileCount++
		}
	}
	return fileCount, nil
}
