package diagnostics

import (
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/domain/auth"
)

func (l *findingList) addTokenFindings(report *Report) {
	for _, token := range auth.SelectEarliestTokens(slices.Concat(report.Sites[0].ExpiringTokens, report.Sites[1].ExpiringTokens)) {
		bearer := "an operator"
		if token.TenantName != "" {
			bearer = fmt.Sprintf("tenant %q", token.TenantName)
		}
		l.addFinding(SeverityWarning, "token_expiring", "Give its client a new one from 'serafin token'. 'serafin token renew' replaces those in cluster.json.",
			"Token %s of %s was used within the last hour, and is valid only until %s.", token.ID, bearer, token.ExpiresAt.Format(time.RFC3339))
	}
}
