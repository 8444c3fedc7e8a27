package keyring

// GetRestoringRepositoryID returns the backup repository of an unfinished full restore, or "".
func (r *Ring) GetRestoringRepositoryID() string { return r.current.Load().restore.ID }
