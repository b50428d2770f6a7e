# shellcheck shell=bash
# What .ci/run and .ci/long share: running lanes side by side. A lane is a function lane_NAME, which gets cores and
# a temporary directory of its own. Source this from the repository's root, after setting lanes to a list of NAME:CORES.
# shellcheck disable=SC2034,SC2154

shopt -s nullglob
for name in "$@"; do
	[[ " ${lanes[*]}" == *" $name:"* ]] || { echo "There is no lane '$name'. These are the lanes: ${lanes[*]%:*}" >&2; exit 2; }
done
((EUID == 0)) || { echo "$0 installs packages and makes network namespaces, so it needs root. 'go test ./...' does not." >&2; exit 2; }

# These tests count milliseconds, or have large batches that must end in time, which the race detector and busy neighbours would upset.
timed='^TestARollingRestartFailsNoRequest$|^TestARollingUpgradeFailsNoRequest$|^TestSlice$/^lags$|^TestAClientThatHoardsMemory|^TestAGroupGetsEveryEntryAfterItHasHadTooManyPending$'

logs=$PWD/out/$(basename "$0")-$(date +%Y%m%d-%H%M%S)
scratch=$(mktemp -d /tmp/ci.XXXX) # It is short, since sockets' paths must be.
chmod 755 "$scratch"              # PostgreSQL runs as a user of its own.
mkdir -p "$logs"
mapfile -t modules < <(find . -name node_modules -prune -o -name go.mod -printf '%h\n' | sort)

free=() # the cores of this process's affinity that no lane has
for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do mapfile -t -O ${#free[@]} free < <(seq "${range%-*}" "${range#*-}"); done
all_cores=${#free[@]}
declare -A name_of=() cores_of=() start_of=() # by the pid of each lane that is running
failed=()

clean_up() {
	for pid in "${!name_of[@]}"; do kill -- "-$pid" 2>/dev/null || true; done
	wait
	rm -rf "$scratch"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# start NAME CORES starts a lane once that many cores are free, or all of them on a smaller machine.
# A lane of 0 cores shares them all: it is for work that times nothing.
start() {
	local name=$1 count=$(($2 < all_cores ? $2 : all_cores))
	while ((${#free[@]} < count)); do reap; done
	local cores=("${free[@]:0:count}")
	free=("${free[@]:count}")
	mkdir -m 1777 "$scratch/$name"
	set -m # The lane gets a process group, by which clean_up can end it.
	(
		((count == 0)) || taskset -cp "$(IFS=,; echo "${cores[*]}")" $BASHPID >/dev/null
		export TMPDIR=$scratch/$name lane=$name
		"lane_$name"
	) </dev/null >"$logs/$name.log" 2>&1 &
	set +m
	name_of[$!]=$name cores_of[$!]=${cores[*]} start_of[$!]=$SECONDS
}

# start_lanes [NAME...] starts those lanes, or else all, in the order of the list.
start_lanes() {
	for entry in "${lanes[@]}"; do
		if (($# == 0)) || [[ " $* " == *" ${entry%:*} "* ]]; then start "${entry%:*}" "${entry#*:}"; fi
	done
}

# reap waits until a lane has ended, and reports it.
reap() {
	local pid result=ok cores
	# wait -n would miss a lane that had ended before the call.
	while :; do
		for pid in "${!name_of[@]}"; do kill -0 "$pid" 2>/dev/null || break 2; done
		sleep 0.2
	done
	wait "$pid" || { result=FAILED; failed+=("${name_of[$pid]}"); }
	read -ra cores <<<"${cores_of[$pid]}"
	free+=("${cores[@]}")
	printf '%-6s %-9s %4d s on %2d cores, from %3d s\n' $result "${name_of[$pid]}" \
		$((SECONDS - start_of[$pid])) $((${#cores[@]} ? ${#cores[@]} : all_cores)) "${start_of[$pid]}"
	unset "name_of[$pid]"
}

# await NAME waits until that lane has ended, and ends the run if any has failed.
await() {
	while [[ " ${name_of[*]} " == *" $1 "* ]]; do reap; done
	((${#failed[@]} == 0)) || fail
}

# finish [FLAG...] waits for every lane, and has lab/verdict judge their tests.
finish() {
	while ((${#name_of[@]})); do reap; done
	go run ./lab/verdict "$@" "$logs"/*.json || fail
	((${#failed[@]} == 0)) || fail
	[[ ${KEEP-} ]] || rm -r "$logs"
	echo "Passed in $SECONDS s on $all_cores cores."
}

fail() {
	for name in "${failed[@]}"; do
		printf '\n== The log of lane %s ends:\n' "$name"
		tail -n 60 "$logs/$name.log"
	done
	echo "FAILED after $SECONDS s. The logs are in $logs."
	exit 1
}

# spare_time THREADS lets this lane run only where a core is idle. The kernel stops it as soon as another lane wants that core.
spare_time() {
	chrt --idle --pid 0 $BASHPID
	export GOMAXPROCS=$(($1 < all_cores ? $1 : all_cores))
}

# offline COMMAND... runs it in a network namespace of its own. It needs ip, and the modules that download fetches.
offline() { GOPROXY=off unshare --net sh -c 'ip link set lo up && exec "$@"' - "$@"; }

# tests go test ... runs that offline and uncached, and keeps its events for lab/verdict.
tests() {
	echo "$*"
	offline "$@" -json -count=1 >>"$logs/$lane.json"
}

# debian COMMAND PACKAGE... installs the packages unless the command is there. Lanes take turns with apt.
debian() {
	command -v "$1" >/dev/null || DEBIAN_FRONTEND=noninteractive flock "$scratch/apt" sh -c 'apt-get update -qq && apt-get install -y -qq "$@"' - "${@:2}"
}

download() {
	for module in "${modules[@]}"; do go mod download -C "$module"; done
}
