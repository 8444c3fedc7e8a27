# Functions that the measurement scripts share. Source this file.

# start_cluster COMMAND... starts a cluster in a new temporary directory, sets $directory and
# $cluster_file, and stops the cluster when the script exits. COMMAND must accept --dir and --base-port.
start_cluster() {
	directory=$(mktemp -d)
	chmod 755 "$directory"
	cluster_file=$directory/cluster/cluster.json
	trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
	launch_cluster "$@"
}

launch_cluster() {
	"$@" --dir "$directory/cluster" --base-port 0 >"$directory/server.log" 2>&1 &
	server_pid=$!
	until [[ -f $cluster_file ]]; do
		kill -0 "$server_pid" 2>/dev/null || { cat "$directory/server.log" >&2; exit 1; }
		sleep 0.2
	done
}

# restart_cluster COMMAND... stops the cluster of start_cluster, empties its logs, and returns once COMMAND has resumed it.
restart_cluster() {
	kill "$server_pid"
	wait "$server_pid" || true
	rm -f "$cluster_file" "$directory"/cluster/logs/*
	launch_cluster "$@"
}

# get_status SITE prints /v1/status of the site's first node, or nothing if it does not answer.
get_status() {
	local url token
	read -r url token < <(jq -r --arg site "$1" '[first(.nodes[] | select(.site == $site)).url, .tokens.demo] | join(" ")' "$cluster_file")
	curl -sf --max-time 4 -H "Authorization: Bearer $token" "$url/v1/status" || true
}

# summarize_report FILE prints one line for the text output of `serafin bench`. Each pair is p50/p99 in
# ms at the site with the worse p99.
summarize_report() {
	awk '
		$2 ~ /^[ab]$/ && $7 + 0 >= p99[$1] { p50[$1] = $6; p99[$1] = $7 + 0 }
		$1 == "all_actions" { single_site = $10 }
		/^actions:/ { acknowledged = $2; failed = $4 + $6; longest_wait = $10 }
		/^server CPU:/ { cpu = $5 }
		/^generator:/ { generator_cores = $2; lag = $9 }
		END {
			count = split("create_sign view upload_then_action hot_view read download", rows, " ")
			for (i = 1; i <= count; i++) printf "%s %s/%s ", rows[i], p50[rows[i]], p99[rows[i]]
			printf "acknowledged %d failed %d single_site %d longest_wait %s cpu_ms %s generator_cores %s lag_p99 %s\n",
				acknowledged, failed, single_site, longest_wait, cpu, generator_cores, lag
		}' "$1"
}

# print_signer_latency LABEL PROGRAM RATE DURATION prints the p99 of all actions in ms.
print_signer_latency() {
	"$2" bench --cluster "$cluster_file" --rate "$3" --warm-up 1s --duration "$4" |
		awk -v label="$1" '$1 == "all_actions" { printf "%s p99 %s ms", label, $7 } /^actions:/ { printf ", %d failed; ", $4 + $6 }'
}

# With FORMAT=csv a script prints the input of scripts/plot, and its other lines become comments.
is_csv() { [[ ${FORMAT:-text} == csv ]]; }

print_note() { if is_csv; then echo "# $*"; else echo "$*"; fi; }

# format_number is an awk function that keeps three significant digits, or all digits before the point.
format_number='function format_number(value) { return sprintf(value >= 100 ? "%.0f" : "%.3g", value) }'

# print_series REPORT RESULT ORIGIN_MS prints "seconds,p50,p99,failed" for each interval with actions. REPORT and RESULT are
# from `serafin bench --series --output RESULT`. The seconds count from ORIGIN_MS, a Unix time, to the interval's start.
print_series() {
	local offset_ms=$(($(date -d "$(jq -r .start_time "$2")" +%s%3N) - $3))
	awk -v offset_ms="$offset_ms" "$format_number"'
		$1 ~ /^[0-9.]+$/ && NF == 10 && $2 + $7 > 0 {
			printf "%.2f,%s,%s,%d\n", $1 + offset_ms / 1000, format_number($3), format_number($4), $7
		}' "$1"
}
