# Runs and times the stages of scripts/test and .ci/run. A failed stage does not stop the later ones.

declare -A stage_pids
stage_directory=$(mktemp -d)
trap 'rm -rf "$stage_directory"' EXIT
# With -trimpath, the builds of earlier releases and of a clone share the build cache with this tree.
GOFLAGS="$(go env GOFLAGS) -trimpath"
export GOFLAGS

# run_stage NAME COMMAND...
run_stage() {
	local start_seconds=$SECONDS result=ok
	"${@:2}" || result=FAIL
	printf '%-4s stage %-12s from %4d s, for %4d s\n' "$result" "$1" "$start_seconds" $((SECONDS - start_seconds)) | tee -a "$stage_directory/summary"
}

# start_stage is run_stage in the background. It prints the output when the stage ends.
start_stage() {
	(
		trap - INT # The shell makes background commands ignore it.
		run_stage "$@" >"$stage_directory/$1.log" 2>&1
		flock "$stage_directory" cat "$stage_directory/$1.log"
	) &
	stage_pids[$1]=$!
}

# wait_for_stages [EXCLUDED_NAME]
wait_for_stages() {
	local name
	for name in "${!stage_pids[@]}"; do
		[[ $name != "${1:-}" ]] || continue
		wait "${stage_pids[$name]}"
		unset "stage_pids[$name]"
	done
}

# report_stages fails if a stage has failed.
report_stages() {
	echo "All stages took $SECONDS s:"
	cat "$stage_directory/summary"
	! grep -q ^FAIL "$stage_directory/summary"
}

# list_packages PATTERN [EXCLUDED_PATTERN] prints the packages with tests whose directory matches.
list_packages() {
	go list -f '{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}' ./... | grep -Ex "\./($1)" | grep -Evx "\./(${2:-})"
}

# run_virtual_tests PACKAGE... repeats the random schedules, which have every kind of fault, with the race detector.
# It makes a test seven times slower.
run_virtual_tests() {
	local exit_status=0
	nice go test -race -timeout 80m -parallel $((1 + $(nproc) / 8)) -run '^TestRandomFaultSchedules$' ./test/virtual &
	nice go test -timeout 80m -parallel $((1 + $(nproc) / 2)) "$@" || exit_status=1
	wait $! || exit_status=1
	return $exit_status
}

# run_test_stages also waits for the stages that its caller has started, before any test with real timeouts.
run_test_stages() {
	# These packages compute without shared state, so the race detector would only make them ten times slower.
	local model_pattern='internal/verify/.*|internal/domain/placement|internal/store/gc'
	local virtual_pattern='test/(virtual|virtualcluster|memnet)'
	# These run dozens of sites at once in one process, and miss their timeouts under the race detector. The
	# virtual-time tests run the same code with it.
	local component_pattern='internal/(files/blob|cluster/sitemap|multiraft|recovery/datadir)'
	local model_packages virtual_packages component_packages unit_packages process_packages
	mapfile -t model_packages < <(list_packages "$model_pattern")
	mapfile -t virtual_packages < <(list_packages "$virtual_pattern")
	mapfile -t component_packages < <(list_packages "$component_pattern")
	mapfile -t unit_packages < <(list_packages '.*' "test/.*|$model_pattern|$component_pattern")
	mapfile -t process_packages < <(list_packages 'test/.*' "$virtual_pattern")
	export SERAFIN_TEST_PROGRAM_DIR=$stage_directory/programs
	mkdir "$SERAFIN_TEST_PROGRAM_DIR"
	# By default each test binary with the race detector sleeps for a second before it exits.
	export GORACE=atexit_sleep_ms=0

	# These stages occupy every core, and no result depends on real time.
	start_stage models nice go test -timeout 80m "${model_packages[@]}"
	start_stage programs go test -count 1 -run '^$' "${process_packages[@]}"
	run_stage race-build go build -race ./...
	start_stage unit-build go list -race -test -export -f '{{""}}' "${unit_packages[@]}"
	# Each test uses one core for up to a minute or two, so this stage continues beside the later ones, at the lowest priority.
	start_stage virtual run_virtual_tests "${virtual_packages[@]}"
	wait_for_stages virtual

	start_stage components go test -timeout 20m -p 2 "${component_packages[@]}"
	start_stage unit go test -race -timeout 20m -p $((1 + $(nproc) / 3)) -parallel 4 "${unit_packages[@]}"
	wait_for_stages virtual

	run_stage processes go test -timeout 60m "${process_packages[@]}"
	wait_for_stages
}
