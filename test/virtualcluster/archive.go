package virtualcluster

import (
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

// GetArchiveLocation returns the location that devcluster.Options.ArchiveAfter attaches to site "a" or "b".
func (c *Cluster) GetArchiveLocation(site string) string { return c.options.GetArchiveDirectory(site) }

// GetArchiveStore returns the store at GetArchiveLocation.
func (c *Cluster) GetArchiveStore(site string) *objectstoretest.Memory {
	return c.GetObjectStore(c.GetArchiveLocation(site))
}

// GetObjectStore returns the store that all nodes find at location. It starts empty.
func (c *Cluster) GetObjectStore(location string) *objectstoretest.Memory {
	store, _ := c.objectStores.LoadOrStore(location, objectstoretest.NewMemory())
	return store.(*objectstoretest.Memory)
}

// openObjectStore finds a bucket at GetObjectStore(endpoint + location). Its credentials file is a real one.
func (c *Cluster) openObjectStore(location, credentialsFile string) (objectstore.Store, error) {
	endpoint, err := objectstore.ReadEndpoint(location, credentialsFile)
	return c.GetObjectStore(endpoint + location), err
}
