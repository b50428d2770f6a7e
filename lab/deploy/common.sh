# shellcheck shell=bash
# What the checks of deploy/ share. Sourcing this builds tutti, and runs the script again in namespaces of its own,
# so it reaches no other network, and all that it starts ends with it. There it has the machines n1 to n6 on a bridge.
set -euo pipefail
script=$(realpath "$0")
cd "$(dirname "$script")/../.."
((EUID == 0)) || { echo "$0 makes namespaces, so it needs root." >&2; exit 2; }

if (($$ != 1)); then
	work=$(mktemp -d)
	chmod 755 "$work"
	cgroup=$(findmnt -nf -t cgroup2 -o TARGET)$(sed -n 's/^0:://p' /proc/self/cgroup)/tutti-deploy.$$
	mkdir "$cgroup"
	trap 'find "$cgroup" -depth -type d -delete' EXIT
	go mod download
	CGO_ENABLED=0 go build -buildvcs=false -pgo=off -o "$work/bin/tutti" ./cmd/tutti
	(
		echo $BASHPID >"$cgroup/cgroup.procs"
		work=$work exec timeout -s KILL 15m unshare --net --mount --cgroup --pid --fork --kill-child --mount-proc "$script"
	) || { echo "FAILED. The logs are in $work."; exit 1; }
	rm -rf "$work"
	echo Passed.
	exit
fi

GOCACHE=$(go env GOCACHE)
export GOCACHE PATH=$work/bin:$PATH XDG_STATE_HOME=$work/state XDG_CACHE_HOME=$work/cache
export TUTTI_CA=$work/credentials/ca.crt TUTTI_PASSWORD_FILE=$work/credentials/admin.password
machines=(n1 n2 n3 n4 n5 n6)

mount -t tmpfs tmpfs /run
mount -t cgroup2 cgroup2 /sys/fs/cgroup
ip link set lo up
ip link add lan up type bridge
ip address add 10.87.0.254/24 dev lan
echo 127.0.0.1 localhost >"$work/hosts"
for n in "${machines[@]}"; do
	ip netns add "$n"
	ip link add "$n" master lan up type veth peer eth0 netns "$n"
	ip -n "$n" address add "10.87.0.${n#n}/24" dev eth0
	ip -n "$n" link set eth0 up
	ip -n "$n" link set lo up
	echo "10.87.0.${n#n} $n.tutti.example.com tutti-$((${n#n} - 1)).tutti.tutti.svc.cluster.local" >>"$work/hosts"
done
mount --bind "$work/hosts" /etc/hosts

step() { echo "[$SECONDS s] $*"; }

fail() { echo "$*" >&2; exit 1; }

# expect WANTED COMMAND... fails unless the command prints just that.
expect() {
	local got
	got=$("${@:2}" 2>&1) || true
	[[ $got == "$1" ]] || fail "${*:2}: got '$got', and not '$1'"
}

# refused PART COMMAND... fails unless the command fails with such a message.
refused() {
	local got
	! got=$("${@:2}" 2>&1) && [[ $got == *"$1"* ]] || fail "${*:2}: got '$got', and no failure with '$1'"
}

# eventually COMMAND... repeats a command until it succeeds, for up to two minutes.
eventually() {
	local end=$((SECONDS + 120))
	until ("$@") &>/dev/null; do
		((SECONDS < end)) || { "$@"; return; }
		sleep 0.2
	done
}

zone_of() { echo "zone-$((${1#n} % 3))"; }

# settings MACHINE prints deploy/tutti.env as an operator would edit it.
settings() { sed -E "s/^(TUTTI_(NAME|ADVERTISE))=n1/\1=$1/; s/^TUTTI_ZONE=a/TUTTI_ZONE=$(zone_of "$1")/; s/^#(TUTTI_MEMORY_LIMIT)=.*/\1=1GiB/" deploy/tutti.env; }

found() {
	tutti init --expect 6 --ensembles 64 --addr n1.tutti.example.com >"$work/init.log"
	TUTTI_ADDR=$(grep -om1 '[0-9a-f]*@[^ ]*' "$work/init.log")
	export TUTTI_ADDR
	healthy
}

healthy() { tutti status --healthy --wait 2m >"$work/status.log" || fail "$(<"$work/status.log")"; }

# sell holds and confirms a seat through a gateway, which stays for still_sold.
sell() {
	tutti gateway &>"$work/gateway.log" &
	eventually expect PONG redis PING
	expect 1 redis CAS.SET '{row1}:a' 0 hold:ann PX 600000
	expect 2 redis CAS.SET '{row1}:a' 1 sold:ann
}

# roll RESTART calls that with each machine in turn, during a sale in which no request may fail, and every seat is audited.
roll() {
	local n
	tutti bench --duration 5m --seats 9000 --reads 500 --writes 100 --json >"$work/sale.json" 2>"$work/sale.log" &
	local sale=$!
	eventually test -s "$work/sale.log"
	for n in "${machines[@]}"; do
		tutti ok-to-stop "$n" --wait 2m >/dev/null
		"$1" "$n"
		healthy
	done
	kill -INT $sale
	wait $sale || fail "$(<"$work/sale.log")"
	expect '[true,0,0]' jq -c '.summary | [.holds.count > 0, .failed.count, .unknown.count]' "$work/sale.json"
}

still_sold() { eventually expect sold:ann redis GET '{row1}:a'; }

redis() { REDISCLI_AUTH=$(<"$work/credentials/write.password") redis-cli "$@"; }
