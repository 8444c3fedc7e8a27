package bench

import (
	"encoding/json"
	"net/netip"
	"net/url"
	"os"

	"github.com/prometheus/procfs"

	"serafin.example/store/internal/cli/clusterfile"
)

// cpuSample holds cumulative CPU seconds. It is empty on a system without /proc.
type cpuSample struct {
	generatorSeconds float64
	serverSeconds    map[int]float64 // by process id
}

// sampleCPU rereads the cluster file, because process ids change when nodes restart.
func sampleCPU(clusterPath string) cpuSample {
	sample := cpuSample{serverSeconds: map[int]float64{}}
	sample.generatorSeconds, _ = readCPUSeconds(os.Getpid())
	var cluster clusterProcesses
	if data, err := os.ReadFile(clusterPath); err != nil || json.Unmarshal(data, &cluster) != nil {
		return sample
	}
	for _, pid := range cluster.listLocalPIDs() {
		if seconds, ok := readCPUSeconds(pid); ok {
			sample.serverSeconds[pid] = seconds
		}
	}
	return sample
}

// clusterProcesses is a cluster file with `pids`, in which another implementation of the API lists
// its server processes.
type clusterProcesses struct {
	clusterfile.File
	PIDs []int `json:"pids"`
}

// listLocalPIDs returns nothing unless all nodes are on this machine. It may repeat an id.
func (c *clusterProcesses) listLocalPIDs() []int {
	pids := append([]int{c.Witness.PID}, c.PIDs...)
	for _, node := range c.Nodes {
		if !isLoopbackURL(node.URL) {
			return nil
		}
		pids = append(pids, node.PID)
	}
	return pids
}

func isLoopbackURL(text string) bool {
	parsed, err := url.Parse(text)
	if err != nil {
		return false
	}
	address, err := netip.ParseAddr(parsed.Hostname())
	return parsed.Hostname() == "localhost" || (err == nil && address.IsLoopback())
}

func readCPUSeconds(pid int) (float64, bool) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, false
	}
	statistics, err := process.Stat()
	return statistics.CPUTime(), err == nil
}

// setCPUUsage stores the difference of two samples. A process that started in between counts in full.
func (r *Result) setCPUUsage(first, last cpuSample) {
	r.GeneratorCPUSeconds = last.generatorSeconds - first.generatorSeconds
	if len(first.serverSeconds) == 0 {
		return
	}
	r.ServerCPU = &ServerCPU{}
	for pid, seconds := range last.serverSeconds {
		r.ServerCPU.Seconds += seconds - first.serverSeconds[pid]
	}
	for pid := range first.serverSeconds {
		if _, isRunning := last.serverSeconds[pid]; !isRunning {
			r.ServerCPU.IsIncomplete = true
		}
	}
}
