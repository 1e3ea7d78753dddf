#!/usr/bin/env bash
# Four hosts on this machine, as network namespaces with their own names and clocks. Needs root.
#
#   hosts.sh up | down         makes or removes them
#   hosts.sh rate MBIT         limits what each host sends
#   hosts.sh hub COMMAND...    runs a command on their network
#   hosts.sh ADDRESS WORDS...  stands in for ssh, and like ssh passes no environment on
set -euo pipefail
prefix=ripplecast-tcp
case $1 in
up)
    ip netns add $prefix-hub
    ip -n $prefix-hub link add switch type bridge
    ip -n $prefix-hub address add 192.0.2.100/24 dev switch
    ip -n $prefix-hub link set switch up
    ip -n $prefix-hub link set lo up
    for host in 1 2 3 4; do
        ip netns add $prefix-$host
        ip -n $prefix-hub link add port$host type veth peer name wire netns $prefix-$host
        ip -n $prefix-hub link set port$host master switch up
        ip -n $prefix-$host address add 192.0.2.$host/24 dev wire
        ip -n $prefix-$host link set wire up
        ip -n $prefix-$host link set lo up
    done
    ;;
down)
    for host in hub 1 2 3 4; do ip netns delete $prefix-$host; done
    ;;
rate)
    for host in 1 2 3 4; do
        tc -n $prefix-$host qdisc replace dev wire root tbf rate "$2mbit" burst 4kb limit 16mb
    done
    ;;
hub)
    exec ip netns exec $prefix-hub "${@:2}"
    ;;
*)
    host=${1##*.}
    exec ip netns exec "$prefix-$host" env -i PATH="$PATH" HOME="$HOME" RIPPLECAST_CLOCK_HOST="$1" \
        unshare --uts --time --monotonic $((host * 1000)) --fork \
        sh -c "hostname host$host; ${*:2}"
    ;;
esac
