package shard

// OwesFiles reports whether this replica's owed list has a record.
func (r *Replica) OwesFiles() bool { return r.machine.header.GetOwed().GetRecordCount() > 0 }
