#!/bin/bash
# One machine's part in a sale on many machines; README.md says what to run where.
# It needs tutti and fleet on the PATH, and the same settings everywhere:
#   SERVERS, GENERATORS   host names, separated by spaces
#   STORE, RESULTS        directories for a node's data, and for logs and results
#   READS, WRITES, TICK   the load over all generators, and the grain of its schedule
#   NAME                  the cluster's name, once init has printed it
#   CREDENTIALS           a directory from "tutti certs", for TLS and passwords
# The records and echoes are open to all, and so is a cluster without credentials. Use a private network.
set -eu
: "${READS:=1500000}" "${WRITES:=63000}" "${TICK:=20ms}" "${WORKERS:=1}" "${RECORDS:=/var/tmp/records}"
read -ra servers <<<"$SERVERS"
read -ra generators <<<"$GENERATORS"
seeds=${NAME:+$NAME@}${servers[0]}:7379,${servers[1]}:7379,${servers[2]}:7379
security=(--insecure)
if [ -n "${CREDENTIALS:-}" ]; then
	security=(--credentials "$CREDENTIALS")
	export TUTTI_CA=$CREDENTIALS/ca.crt TUTTI_PASSWORD_FILE=$CREDENTIALS/write.password
fi

at() { local port=$1; shift; printf "%s:$port " "$@"; }

case $1 in
serve) # HOST ZONE: start a node, or start it again
	tutti serve --name "$2" --zone "$3" --data "$STORE" --listen 0.0.0.0:7379 --advertise "$2:7379" \
		--join "$seeds" "${security[@]}" --pprof >>"$RESULTS/serve.log" 2>&1 &
	echo $! >"$RESULTS/serve.pid"
	;;
gateway) # PORT: start a gateway on loopback
	tutti gateway --addr "$seeds" --listen "127.0.0.1:$2" >>"$RESULTS/gateway.log" 2>&1 &
	;;
shop) # PORT [FLAG...]: a sale of its own through that gateway
	fleet shop "${@:3}" "127.0.0.1:$2" >"$RESULTS/shop.$2.log" 2>&1
	;;
mixed) # [FLAG...]: every kind of command, on a cluster without credentials
	fleet mixed --name "$NAME" "${@:2}" $(at 7379 "${servers[@]}") >"$RESULTS/mixed.log" 2>&1
	;;
tutti) # COMMAND...: any operator's command
	shift
	TUTTI_PASSWORD_FILE=${CREDENTIALS:+$CREDENTIALS/admin.password} tutti "$@" --addr "$seeds"
	;;
sell) # COPY SALE UNIX-SECOND DURATION [FLAG...]: one generator's share of a sale
	copy=$2 sale=$3 start=$4 duration=$5 copies=${#generators[@]}
	shift 5
	mkdir -p "$RECORDS"
	tutti bench --addr "$seeds" --sale "$sale" --copies "$copies" --copy "$copy" --start-at "$start" --duration "$duration" \
		--reads $((READS / copies)) --writes $((WRITES / copies)) --tick "$TICK" --workers "$WORKERS" \
		--record "$RECORDS/$sale.$copy.rec" "$@" >"$RESULTS/$sale.log" 2>&1
	;;
share) # let collect read this generator's records
	mkdir -p "$RECORDS"
	python3 -m http.server --directory "$RECORDS" 7391 >/dev/null 2>&1 &
	;;
collect) # SALE: copy every generator's record here
	mkdir -p "$RECORDS/all"
	for copy in "${!generators[@]}"; do
		curl -sSf -o "$RECORDS/all/$2.$copy.rec" "http://${generators[copy]}:7391/$2.$copy.rec" &
		transfers+=($!)
	done
	# A bare wait would hide a failed transfer.
	failed=0
	for pid in "${transfers[@]}"; do wait "$pid" || failed=1; done
	exit $failed
	;;
check) # SALE [FLAG...]: check every answer against every generator's writes
	sale=$2
	shift 2
	tutti bench merge --json "$@" "$RECORDS/all/$sale".*.rec >"$RESULTS/$sale.json" || true
	fleet report --plot "$RESULTS/$sale.png" "$RESULTS/$sale.json"
	;;
watch) # until SIGTERM
	exec fleet watch $(at 7381 "${servers[@]}")
	;;
clocks) # needs "fleet answer" on the generators
	fleet clocks $(at 7390 "${generators[@]}")
	;;
echo) # RATE TICK HOST...: needs "fleet answer" on those hosts
	fleet echo --rate "$2" --tick "$3" $(at 7390 "${@:4}")
	;;
*)
	echo "unknown part $1: read $0" >&2
	exit 2
	;;
esac
