#!/bin/bash
# Harborlight's benchmark on many machines. docs/benchmarks.md has the steps.
# It runs the programs tidemark and tidemark-lab from $PATH, and each step stays in the foreground.
set -eu
ulimit -n "$(ulimit -Hn)"

# node FOLDER RESULTS HOST PORT ZONE JOIN FRONT [FLAG...]: runs one node, and notes its process ID in RESULTS/node-PORT.pid.
node() {
	local folder=$1 results=$2 host=$3 port=$4 zone=$5 join=$6 front=$7
	shift 7
	echo $$ >"$results/node-$port.pid"
	exec tidemark serve --data "$folder" --listen "${LISTEN:-}:$port" --peer-listen "${LISTEN:-}:$((port + 100))" --advertise "$host:$((port + 100))" \
		--zone "$zone" --join "$join" --external-url "http://$front" --memory 16GiB --insecure "$@" >>"$results/node-$port.log" 2>&1
}

# load RESULTS URLS RECEIVER FRONT PART PARTS [FLAG...]: runs one part of the load. Later flags override these, and $SCENARIO the faults.
# FRONT is the RECEIVER of one part, which stands for the load balancer. Part 1 has the largest tenant, a fifth of the fleet.
load() {
	local results=$1 urls=$2 receiver=$3 front=$4 part=$5 parts=$6 fillers=24
	shift 6
	[ "$part" != 1 ] || fillers=96
	echo $$ >"$results/part-$part.pid"
	exec tidemark-lab bench --url "$urls" --receiver "$receiver" --front "$front" --part "$part/$parts" --fill-requests $fillers --write-requests 15000 \
		--data "$results" --output "$results/part-$part.json" --profiles "$results/profiles" --timetable "$results/timetable" --audit-all \
		--scale 30 --rules 400000 --qps 1500 --interval 16800ms --mix host=600,service=295,tenant=100,large=5 --fill 10m \
		--warmup 60s --duration 3m --scenario "${SCENARIO-kill=120,zone=180}" --victim 5 --zones 3 --recovery 190s "$@" >"$results/part-$part.log" 2>&1
}

# faults TIMETABLE PLACE [SCENARIO HARM UNDO]...: does to the node at PLACE in URLS what the text of a part's timetable says.
# HARM and UNDO are shell commands.
faults() {
	local timetable=$1 place=$2 from until scenario victims
	local -A harm undo
	shift 2
	while [ $# -gt 0 ]; do
		harm[$1]=$2 undo[$1]=$3
		shift 3
	done
	while read -r from until scenario victims; do
		[[ ",$victims," == *",$place,"* ]] || continue
		at "$from" "${harm[$scenario]}"
		at "$until" "${undo[$scenario]}"
	done <<<"$timetable"
}

at() {
	while [ "$(date +%s)" -lt "$1" ]; do sleep 0.05; done
	echo "$(date +%T.%3N), due at $(date -d "@$1" +%T): $2"
	bash -c "$2" </dev/null
}

# rehearse FOLDER PORT NODES PARTS [FLAG...]: does all steps on this machine, from PORT to PORT+299, and prints the report.
# A zone goes dark by being frozen. Every node counts the whole machine's time as its own machine's.
rehearse() {
	local results=$1 port=$2 nodes=$3 parts=$4 urls='' join='' front=127.0.0.1:$(($2 + 200 + $4)) i loads=() failed=0
	local scheme=http${TIDEMARK_TLS_CERT:+s}
	shift 4
	mkdir "$results"
	export LISTEN=127.0.0.1
	trap "kill -KILL \$(jobs -p) \$(cat '$results'/node-*.pid) 2>/dev/null || true" EXIT
	for ((i = port; i < port + nodes; i++)); do urls+=,$scheme://127.0.0.1:$i join+=,127.0.0.1:$((i + 100)); done
	local starts=()
	for ((i = 0; i < nodes; i++)); do
		starts[i]=$(printf '%q ' "$0" node "$results/data-$i" "$results" 127.0.0.1 $((port + i)) "zone-$((i * 3 / nodes))" "${join#,}" "$front" --memory "${MEMORY:-2GiB}")
		bash -c "${starts[i]} &"
		tidemark-lab bench sample --url "$scheme://127.0.0.1:$((port + i))" "$results/samples-$i.gz" &
	done
	tidemark init --url "$scheme://127.0.0.1:$port" --wait 2m >&2
	for ((i = 1; i <= parts; i++)); do
		"$0" load "$results" "${urls#,}" "127.0.0.1:$((port + 200 + i))" "$front" "$i" "$parts" "$@" &
		loads+=($!)
	done
	while [ ! -e "$results/timetable" ]; do kill -0 "${loads[@]}" && sleep 1 || exit 1; done
	for ((i = 0; i < nodes; i++)); do
		local pid="\$(cat '$results/node-$((port + i)).pid')"
		"$0" faults "$(cat "$results/timetable")" "$i" kill "kill -KILL $pid" "${starts[i]} &" zone "kill -STOP $pid" "kill -CONT $pid" \
			pause "kill -STOP $pid" "kill -CONT $pid" >&2 &
	done
	for i in "${loads[@]}"; do wait "$i" || failed=1; done
	tidemark-lab bench merge "$results"/part-*.json "$results"/samples-*.gz
	return $failed
}

case ${1:-} in
node | load | faults | rehearse) "$@" ;;
*) grep -E '^# (node|load|faults|rehearse) ' "$0" >&2 && exit 2 ;;
esac
