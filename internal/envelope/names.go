package envelope

import "slices"

// The names in the public API, indexed by enum value. Step hashes depend on them.
var (
	stepTypeNames = []string{"", "create", "view", "sign", "approve", "decline", "void"}
	roleNames     = []string{"signer", "approver", "cc"}
	statusNames   = []string{"sent", "completed", "declined", "voided"}
)

// GetName returns the name of the step type in the public API.
func (t StepType) GetName() string { return stepTypeNames[t] }

// GetName returns the name of the role in the public API.
func (r Role) GetName() string { return roleNames[r] }

// GetName returns the name of the status in the public API.
func (s Status) GetName() string { return statusNames[s] }

// ParseActionType returns the step type with the given name. "create" is not an action type.
func ParseActionType(name string) (stepType StepType, ok bool) {
	stepType = StepType(slices.Index(stepTypeNames, name))
	return stepType, stepType > StepType_STEP_TYPE_CREATE
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (role Role, ok bool) {
	index := slices.Index(roleNames, name)
	return Role(index), index >= 0
}
