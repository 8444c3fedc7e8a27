package main

import (
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/datadir"
)

// listStepHashes implements injector.Injector.ListStepHashes.
func listStepHashes(configDirectory, dataDirectory string) ([][]byte, error) {
	process, err := config.LoadProcess(configDirectory)
	if err != nil {
		return nil, err
	}
	sealer, err := envelope.NewSealer(process.SealKey)
	if err != nil {
		return nil, err
	}
	return datadir.ListStepHashes(dataDirectory, process.ShardCount, shard.Options{Site: process.Self.GetSite(), ClusterID: process.ID, Sealer: sealer})
}
