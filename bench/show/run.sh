#!/bin/bash
# Times import, export and delete of one show beside a sale, and gives the p99 of the sale's holds during each.
#
#   run.sh TUTTI SHOP SEATS SECONDS [ORDERS_A_SECOND]
#
# SECONDS is how long the sale lasts, which must cover all three. A small show goes round again until the time is nearly up.
# SERVER_CPUS, LOAD_CPUS and COMMAND_CPUS are for taskset, and DEV has more arguments for tutti dev.
# The commands' files are in memory, as if on another machine: writing them to the nodes' disk would hold up its syncs.
set -euo pipefail
tutti=$(realpath "$1") shop=$(realpath "$2") seats=$3 seconds=$4 rate=${5:-2000}
all=0-$(($(nproc --all) - 1))
data=$(mktemp -d) dir=$(mktemp -d -p /dev/shm)
cd "$dir"
export XDG_STATE_HOME=$dir TMPDIR=$dir TUTTI_ADDR=127.0.0.1:12001
trap 'kill -INT $dev; wait; rm -rf "$dir" "$data"' EXIT
taskset -c "${SERVER_CPUS:-$all}" "$tutti" dev --dir "$data" --port 12001 --gateway 127.0.0.1:12000 ${DEV:-} >dev.log 2>&1 &
dev=$!

# One key in twenty is a hold, and one in twenty a claim of a pool.
awk -v n="$seats" 'BEGIN {
	print "{\"type\":\"export\",\"format\":1,\"prefix\":\"old:\"}"
	for (i = 0; i < n; i++)
		if (i % 20 == 0) printf "{\"type\":\"claim\",\"key\":\"old:{ga%d}:%d\",\"pool\":\"old:{ga%d}\",\"amount\":1,\"capacity\":1000}\n", i / 20000, i, i / 20000
		else printf "{\"type\":\"string\",\"key\":\"old:{row%d}:%d\",\"value\":\"sold:fan-%d\",\"guarded\":true%s}\n", i / 40, i % 40, i, i % 20 == 1 ? ",\"left_us\":600000000" : ""
	printf "{\"type\":\"end\",\"keys\":%d}\n", n
}' >show.jsonl
"$tutti" status --healthy --wait 2m >/dev/null
sleep 5

taskset -c "${LOAD_CPUS:-$all}" "$shop" -gateway 127.0.0.1:12000 -clients rueidis -rates "$rate" -duration "${seconds}s" -sell-out=false -trace trace &
sale=$!
timed() {
	local from=${EPOCHREALTIME/./}
	taskset -c "${COMMAND_CPUS:-$all}" /usr/bin/time -f %M -o memory "${@:2}" >out 2>log || { cat out log >&2; exit 1; }
	echo "$1 $from ${EPOCHREALTIME/./} $(cat memory)" >>spans
}
sleep 5
end=$((SECONDS + seconds - 15))
timed calm sleep 5
for ((took = 0; took == 0 || SECONDS + took < end; took = SECONDS - began + 1)); do
	began=$SECONDS
	timed import "$tutti" import show.jsonl
	"$tutti" open --prefix old: >/dev/null
	rm -rf backup
	timed backup "$tutti" backup backup
	timed export "$tutti" export backup --prefix old:
	[ "$(wc -l <out)" = $((seats + 2)) ] || { echo "the export lacks keys" >&2; exit 1; }
	timed delete "$tutti" delete --prefix old: --yes
	timed after sleep 2
done
wait $sale

for what in calm import backup export delete after; do
	awk -v what=$what 'NR == FNR { if ($1 == what) { from[++n] = $2; to[n] = $3 }; next }
		{ for (i = 1; i <= n; i++) if ($3 >= from[i] && $3 < to[i]) print ($5 - $3) / 1000 }' spans trace | sort -n >waits
	awk -v what=$what 'NR == FNR { if ($1 == what) { n++; took += $3 - $2; if ($4 > most) most = $4 }; next } { wait[FNR] = $1; holds = FNR }
		END { printf "%-7s %2d times, %6.2f s each, %4d MB; %6d holds, p50 %5.1f ms, p99 %5.1f ms\n", what, n, took / n / 1e6, most / 1000, holds, wait[int(holds / 2)], wait[int(holds * 0.99)] }' spans waits
done
