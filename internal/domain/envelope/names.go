package envelope

import "slices"

// The names in the public API, indexed by enum value. Step hashes depend on them.
var (
	stepTypeNames = []string{"", "create", "view", "sign", "approve", "decline", "void", "reassign", "seal", "expire", "import"}
	roleNames     = []string{"signer", "approver", "cc"}
	statusNames   = []string{"sent", "completed", "declined", "voided", "expired", "awaiting_seal"}
	sealModeNames = []string{"automatic", "manual"}
)

// GetName returns the name of the step type in the public API.
func (t StepType) GetName() string { return stepTypeNames[t] }

// GetName returns the name of the role in the public API.
func (r Role) GetName() string { return roleNames[r] }

// GetName returns the name of the status in the public API.
func (s Status) GetName() string { return statusNames[s] }

// GetName returns the name of the mode in the public API.
func (m SealMode) GetName() string { return sealModeNames[m] }

// ParseActionType returns the step type with the given name. "create", "expire" and "import" are not action types.
func ParseActionType(name string) (stepType StepType, ok bool) {
	stepType = StepType(slices.Index(stepTypeNames, name))
	return stepType, stepType > StepType_STEP_TYPE_CREATE && stepType < StepType_STEP_TYPE_EXPIRE
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (role Role, ok bool) {
	index := slices.Index(roleNames, name)
	return Role(index), index >= 0
}

// ParseStatus returns the status with the given name.
func ParseStatus(name string) (status Status, ok bool) {
	index := slices.Index(statusNames, name)
	return Status(index), index >= 0
}

// ParseSealMode returns the mode with the given name.
func ParseSealMode(name string) (mode SealMode, ok bool) {
	index := slices.Index(sealModeNames, name)
	return SealMode(index), index >= 0
}
