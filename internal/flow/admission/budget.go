// Package admission decides which work a node accepts. A Budget bounds what requests hold, such as memory.
// A Limiter bounds the work in progress, and a Controller derives its limit from measured delays. A Throttle bounds a tenant's rate.
// journal/admission.md has the measurements.
package admission

import (
	"fmt"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// The causes of a refusal, which are the Reason of its error and the label of its metric.
const (
	CauseMemory       problem.Reason = "memory"
	CauseRequestCount problem.Reason = "request_count"
	CauseLink         problem.Reason = "link"
	CauseTenantRate   problem.Reason = "tenant_rate"
	CauseProcessing   problem.Reason = "processing"
)

func newRefusal(cause problem.Reason, format string, arguments ...any) error {
	return &problem.Error{Code: problem.Overloaded, Reason: cause, Detail: fmt.Sprintf(format, arguments...)}
}

// Class is a kind of work.
type Class uint8

// The classes, from the one that is refused last to the one that is refused first.
const (
	// ClassReplica is work that another node has admitted.
	ClassReplica Class = iota
	// ClassStep is an action without files, or the read of a record.
	ClassStep
	// ClassUpload is an upload, or an action with files.
	ClassUpload
	ClassDownload
	// ClassTransfer is a large upload. It has its own share, so that slow ones leave room for their tenant's signing.
	ClassTransfer
	// ClassLargeDownload has its own share for the same reason.
	ClassLargeDownload
	// ClassCreate is a new envelope. Refusing it also removes the envelope's later requests.
	ClassCreate
	// ClassBulk is a bulk send, a list, a large record or background work.
	ClassBulk
	classCount
)

// shareFactors is the multiple of a Budget's free capacity that one tenant may hold for one class. With
// factor f, n greedy tenants leave 1/(1+n*f) free. This is the dynamic threshold of Choudhury and Hahne.
var shareFactors = [classCount]int64{ClassReplica: 8, ClassStep: 8, ClassUpload: 2, ClassDownload: 1, ClassTransfer: 1, ClassLargeDownload: 1, ClassCreate: 2, ClassBulk: 1}

// memoryTenantFactors is the multiple of the free memory that a tenant's requests of all classes may hold, when one of the class
// arrives. The highest leaves another tenant a quarter, which its largest request needs. The lower ones leave room for signing.
var memoryTenantFactors = [classCount]float64{
	ClassReplica: maxTenantFactor, ClassStep: 2, ClassUpload: 2, ClassCreate: 2, ClassDownload: 1.5, ClassTransfer: 1.25, ClassLargeDownload: 1.25, ClassBulk: 1.25,
}

const (
	// maxTenantFactor is that multiple for any Budget, and includes the tenant's ClassReplica.
	maxTenantFactor = 8
	// minShareDivisor gives the part of the capacity that a class keeps, whatever the tenant's other classes hold.
	minShareDivisor = 128
)

// Account is the unit among which capacity is shared.
type Account struct {
	Tenant ids.Tenant
	Class  Class
}

// Budget is a semaphore that never waits, and that no tenant can exhaust. It is safe for concurrent use.
// A nil Budget has no limit.
type Budget struct {
	capacity int64
	cause    problem.Reason
	unit     string

	mutex         sync.Mutex
	used          int64
	usedByAccount map[Account]int64
	usedByTenant  map[ids.Tenant]int64
}

// NewBudget takes the cause and the unit that its refusals name.
func NewBudget(capacity int64, cause problem.Reason, unit string) *Budget {
	return &Budget{capacity: capacity, cause: cause, unit: unit, usedByAccount: map[Account]int64{}, usedByTenant: map[ids.Tenant]int64{}}
}

// ReserveAmount returns an error with code Overloaded if amount does not fit, or account has used up its share.
func (b *Budget) ReserveAmount(account Account, amount int64) error {
	if b == nil || amount == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	held, free := b.usedByAccount[account], b.capacity-b.used-amount
	if held > free*shareFactors[account.Class] || held+amount > b.capacity/minShareDivisor && b.exceedsTenantShareLocked(account, free) {
		return newRefusal(b.cause, "this tenant has reached its share of the node's %d %s", b.capacity, b.unit)
	}
	b.addUsageLocked(account, amount)
	return nil
}

func (b *Budget) exceedsTenantShareLocked(account Account, free int64) bool {
	total := b.usedByTenant[account.Tenant]
	requestTotal := total - b.usedByAccount[Account{account.Tenant, ClassReplica}]
	return total > free*maxTenantFactor || b.cause == CauseMemory && float64(requestTotal) > float64(free)*memoryTenantFactors[account.Class]
}

func (b *Budget) addUsageLocked(account Account, amount int64) {
	b.used += amount
	addToEntry(b.usedByAccount, account, amount)
	addToEntry(b.usedByTenant, account.Tenant, amount)
}

// addToEntry deletes an entry that becomes 0.
func addToEntry[Key comparable](sums map[Key]int64, key Key, amount int64) {
	if sum := sums[key] + amount; sum == 0 {
		delete(sums, key)
	} else {
		sums[key] = sum
	}
}

// ReleaseAmount returns all or part of what account has reserved.
func (b *Budget) ReleaseAmount(account Account, amount int64) {
	if b == nil || amount == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addUsageLocked(account, -amount)
}

// GetUsage returns the reserved amount and the capacity. b must not be nil.
func (b *Budget) GetUsage() (used, capacity int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used, b.capacity
}
