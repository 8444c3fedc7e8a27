package config

// Archive is an archive that its site attaches by itself, unless an operator has attached one.
type Archive struct {
	Location        string `json:"location"`
	CredentialsFile string `json:"credentials_file,omitempty"`
	// ArchiveAfter is a duration such as "168h". Empty selects the default.
	ArchiveAfter string `json:"archive_after,omitempty"`
	// IsEvictionEnabled selects the default if it is nil.
	IsEvictionEnabled *bool `json:"evict,omitempty"`
}
