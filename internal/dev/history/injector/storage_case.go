package injector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"serafin.example/store/internal/dev/history"
)

const (
	// writeDuration lets the workload write enough between two faults, and exceeds several heartbeat intervals.
	writeDuration = 1200 * time.Millisecond
	// handoffDuration is the time after which a site that is alone has its grants.
	handoffDuration = 2900 * time.Millisecond
	// maxStartDelay exceeds every timeout after which a process might give up on a silent one.
	maxStartDelay = 3 * time.Second
)

// StorageCase is one short sequence of storage faults. It starts and ends with all processes running, but AbsentNode.
type StorageCase struct {
	// Name is the type of the case.
	Name string
	// Site has the faulty disks, or is ahead of the other while the witness's disk is faulty.
	Site string
	// AbsentNode stays down until the cluster has served everything without it.
	AbsentNode string
	// NeedsForeignWitness asks for the data directory of another cluster's witness.
	NeedsForeignWitness bool

	steps []caseStep
}

// caseStep has exactly one of its groups of fields set.
type caseStep struct {
	command string

	delay time.Duration

	damagedTarget string
	damage        FileDamage
	// foreignNode has the source of a Foreign file.
	foreignNode string

	splitsSiteFault, waitsForRepair, recordsDiskLoss, confirmsWitnessDisk bool
}

// caseBuilder draws a StorageCase.
type caseBuilder struct {
	StorageCase
	random *rand.Rand
	peer   string
	// nodes holds the nodes of Site in random order.
	nodes []string
}

// DrawStorageCase returns the case of seed for a cluster with nodesPerSite nodes at each site.
func DrawStorageCase(seed uint64, nodesPerSite int) StorageCase {
	b := &caseBuilder{random: rand.New(rand.NewPCG(seed, 1))}
	b.Site = pickUniform(b.random, history.Sites...)
	b.peer = history.GetPeerSite(b.Site)
	for _, index := range b.random.Perm(nodesPerSite) {
		b.nodes = append(b.nodes, fmt.Sprint(b.Site, index+1))
	}
	b.addDelay(writeDuration)
	switch percentile := b.random.IntN(100); {
	case percentile < 76:
		b.addNodeFaults()
	case percentile < 88:
		b.addWitnessFault()
	case percentile < 91:
		b.Name = "rolling restart"
		b.addRollingRestart(append(b.nodes, history.Witness))
	case percentile < 94:
		b.Name = "wiped site"
		b.addCommands("wipe", b.Site)
		b.addStep(caseStep{splitsSiteFault: true})
		b.addInRandomOrder(prefixTargets("start", b.nodes))
	default:
		b.Name, b.AbsentNode = "power loss with a dead machine", b.nodes[0]
		b.addCommands("kill", b.Site)
		b.addStep(caseStep{splitsSiteFault: true})
		b.addInRandomOrder(prefixTargets("start", b.nodes[1:]))
	}
	b.addDelay(2 * writeDuration)
	return b.StorageCase
}

func (b *caseBuilder) drawChance(percent int) bool { return b.random.IntN(100) < percent }

func (b *caseBuilder) addStep(step caseStep) { b.steps = append(b.steps, step) }

func (b *caseBuilder) addDelay(delay time.Duration) { b.addStep(caseStep{delay: delay}) }

func (b *caseBuilder) addStartDelay() {
	b.addDelay(pickUniform(b.random, 0, 0, 0, maxStartDelay/10, maxStartDelay/2, maxStartDelay))
}

func prefixTargets(action string, targets []string) (commands []string) {
	for _, target := range targets {
		commands = append(commands, action+" "+target)
	}
	return commands
}

func (b *caseBuilder) addCommands(action string, targets ...string) {
	for _, command := range prefixTargets(action, targets) {
		b.addStep(caseStep{command: command})
	}
}

func (b *caseBuilder) addInRandomOrder(commands []string) {
	for _, index := range b.random.Perm(len(commands)) {
		b.addStep(caseStep{command: commands[index]})
		b.addStartDelay()
	}
}

func (b *caseBuilder) addRollingRestart(targets []string) {
	for _, target := range targets {
		b.addCommands("stop", target)
		b.addCommands("start", target)
		b.addStep(caseStep{waitsForRepair: true})
	}
}

// diskFault acts on a whole data directory, or on one file if kind is history.Damage.
type diskFault struct {
	kind   history.FaultKind
	damage FileDamage
	// isLive damages the file while its process runs.
	isLive bool
}

func (b *caseBuilder) drawDiskFault(target string) diskFault {
	if b.drawChance(50) {
		return diskFault{kind: pickUniform(b.random, history.Rollback, history.Wipe, history.Unmount)}
	}
	return diskFault{history.Damage, drawFileDamage(b.random, target), b.drawChance(40)}
}

func (b *caseBuilder) addDiskFault(target string, fault diskFault) {
	if fault.kind != history.Damage {
		b.addCommands(string(fault.kind), target)
		return
	}
	step := caseStep{damagedTarget: target, damage: fault.damage}
	if target == history.Witness {
		b.NeedsForeignWitness = fault.damage.Kind == Foreign
	} else {
		step.foreignNode = pickUniform(b.random, b.peer+"1", b.nodes[(slices.Index(b.nodes, target)+1)%len(b.nodes)])
	}
	b.addStep(step)
}

// addFaultsAndStops applies faults, by target, and stops stoppedTargets, which include those targets.
func (b *caseBuilder) addFaultsAndStops(faults map[string]diskFault, stoppedTargets []string) {
	addFaults := func(isLive bool) (count int) {
		for _, target := range stoppedTargets {
			if fault, isFaulty := faults[target]; isFaulty && fault.isLive == isLive {
				b.addDiskFault(target, fault)
				count++
			}
		}
		return count
	}
	if addFaults(true) > 0 {
		b.addDelay(pickUniform(b.random, writeDuration/10, writeDuration))
	}
	action := pickUniform(b.random, "kill", "kill", "stop")
	if action == "stop" {
		b.addCommands("terminate", slices.DeleteFunc(slices.Clone(stoppedTargets), func(target string) bool { return target == history.Witness })...)
	}
	b.addCommands(action, stoppedTargets...)
	addFaults(false)
}

// addRemounts puts the unmounted disks back, one at a time.
func (b *caseBuilder) addRemounts(faults map[string]diskFault, targets []string) {
	for _, target := range targets {
		if faults[target].kind == history.Unmount {
			b.addDelay(writeDuration)
			b.addCommands("remount", target)
			b.addInRandomOrder([]string{"start " + target})
		}
	}
}

// addPeerFault returns the command that ends the fault.
func (b *caseBuilder) addPeerFault() (endCommand string) {
	defer b.addDelay(handoffDuration)
	if b.drawChance(60) {
		b.addCommands("kill", b.peer)
		return "start " + b.peer
	}
	b.addCommands("cut "+b.Site, b.peer)
	return "heal"
}

// drawNodeFaults returns the faults of faultyCount nodes, which are mostly equal, and sometimes one of the witness.
func (b *caseBuilder) drawNodeFaults(faultyCount int) (faults map[string]diskFault, targets []string) {
	faults, targets = map[string]diskFault{}, slices.Clone(b.nodes[:faultyCount])
	fault, isMixed := b.drawDiskFault(b.Site), b.drawChance(30)
	for _, node := range targets {
		if faults[node] = fault; isMixed {
			fault = b.drawDiskFault(b.Site)
		}
	}
	if b.drawChance(10) {
		faults[history.Witness], targets = b.drawDiskFault(history.Witness), append(targets, history.Witness)
	}
	return faults, targets
}

func (b *caseBuilder) addNodeFaults() {
	faultyCount := 1 + b.random.IntN(3)
	b.Name = []string{"one faulty disk", "two faulty disks", "three faulty disks"}[faultyCount-1]
	faults, stoppedTargets := b.drawNodeFaults(faultyCount)
	if b.drawChance(25) {
		b.addRollingRestart(b.nodes[:faultyCount]) // A restart writes tables, which a short run otherwise lacks.
	}
	var lateCommands, startCommands []string
	addEnd := func(command string) {
		commands := pickUniform(b.random, &startCommands, &lateCommands, &lateCommands)
		*commands = append(*commands, command)
	}
	b.addCommands("snapshot", stoppedTargets...)
	if b.drawChance(70) {
		addEnd(b.addPeerFault())
		if b.drawChance(40) {
			b.addCommands("snapshot", stoppedTargets...) // These old disks hold a grant.
		}
	}
	intactNodes := b.nodes[faultyCount:]
	if len(intactNodes) > 0 && b.drawChance(45) {
		b.addCommands("kill", intactNodes[0])
		startCommands, intactNodes = append(startCommands, "start "+intactNodes[0]), intactNodes[1:]
		b.addDelay(writeDuration / 2)
	}
	b.addDelay(writeDuration)
	if b.drawChance(50) {
		stoppedTargets = append(stoppedTargets, intactNodes...)
	}
	if !slices.Contains(stoppedTargets, history.Witness) && b.drawChance(25) {
		b.addCommands("kill", history.Witness)
		addEnd("start " + history.Witness)
		b.addDelay(pickUniform(b.random, 0, writeDuration))
	}
	b.addFaultsAndStops(faults, stoppedTargets)
	if faultyCount > 1 {
		b.addStep(caseStep{recordsDiskLoss: true})
	}
	b.addInRandomOrder(append(startCommands, prefixTargets("start", stoppedTargets)...))
	if len(lateCommands) > 0 {
		b.addDelay(handoffDuration)
	}
	if b.drawChance(50) {
		b.addInRandomOrder(lateCommands)
		lateCommands = nil
	}
	b.addRemounts(faults, stoppedTargets)
	b.addInRandomOrder(lateCommands)
}

// addWitnessFault lets the witness forget a grant of which the other site has not heard, and then offers that site a takeover.
func (b *caseBuilder) addWitnessFault() {
	b.Name = "faulty witness"
	witness := []string{history.Witness}
	faults := map[string]diskFault{history.Witness: b.drawDiskFault(history.Witness)}
	if b.drawChance(15) {
		b.Name, faults = "restarted witness", nil
	}
	b.addCommands("cut "+b.peer, history.Witness)
	b.addCommands("snapshot", history.Witness)
	endCommand := b.addPeerFault()
	b.addDelay(writeDuration)
	b.addCommands("kill", b.Site)
	b.addFaultsAndStops(faults, witness)
	b.addInRandomOrder([]string{"start " + history.Witness, "heal", endCommand})
	if faults == nil {
		b.addStep(caseStep{confirmsWitnessDisk: true})
	}
	b.addRemounts(faults, witness)
	b.addDelay(maxStartDelay)
	b.addCommands("start", b.Site)
}
