# Surrounds the commands of docs/pools.md, and uses its three config files. Node 0 is beside the signer, and node 1 is
# the public network. Stack INDEX has the stock node 2 + 2 * INDEX, whose successor's ports are its enforcing node's.

start_stock_node() {
  start_node "$1" "bind=127.0.0.1:$(get_peer_port "$1")" whitelist=noban@127.0.0.1 "${@:2}"
}
start_pool_border() { start_stock_node "$1" "connect=127.0.0.1:$(get_peer_port 1)" listen=1; }
# Stack $1 has this port for its peers, and the next two for its RPC and its gateway.
get_stack_port() { echo $((BASE_PORT + 21 + 3 * $1)); }
signer_port=$((BASE_PORT + 18)) proxy_port=$((BASE_PORT + 20))
POOL_URL=http://127.0.0.1:$proxy_port
run_pool() { /usr/bin/python3 "$GUIDE_DIRECTORY/../crates/pawl/tests/exchange/test_pool.py" "$POOL_URL" secret "$@"; }
has_height() { [ "$(call_node "$1" getblockcount)" = "$2" ]; }
# Mines $1 blocks through the proxy, and waits until the public network has them.
mine_at_pool() {
  run_pool mine "$1"
  wait_until has_height 1 $((height += $1))
}
mine_public_blocks() { call_node 1 generatetoaddress "$1" "$miner_address" > /dev/null; }
is_ready() { curl -fs --user pool:secret "$1/ready"; }
is_unavailable() { [ "$(curl -s -o /dev/null -w '%{http_code}' --user pool:secret "$POOL_URL/ready")" = 503 ]; }
start_pool_signer() {
  start_signer 0 "$signer_port" min_signal_percent=1 "is_activation_approved=$1" '[work_chain.border_node]' \
    "rpc_url = '$(get_node_url 1)'" "peer_address = '127.0.0.1:$(get_peer_port 1)'"
}
add_stack() {
  local stock=$((2 + 2 * $1)) port
  port=$(get_stack_port "$1")
  start_pool_border "$stock"
  wait_until has_height "$stock" "$height"
  STOCK_PEER_ADDRESS=127.0.0.1:$(get_peer_port "$stock") GATEWAY_URL=http://127.0.0.1:$((port + 2))
  mkdir -p "$root/stack-$1/enforcing"
  cd "$root/stack-$1"
  cp ../genesis.json .
  echo secret > mining-password.txt
  local edits=(
    -e "s/9432/$(get_rpc_port $((stock + 1)))/; s/9433/$(get_peer_port $((stock + 1)))/"
    -e "s|http://127.0.0.1:9332|$(get_node_url "$stock")|; s/:9333/:$(get_peer_port "$stock")/; /var.lib/d; /^advertised/d"
    -e "s/0.0.0.0:7400/127.0.0.1:$port/; s/:7401/:$((port + 1))/; s/10.0.0.1:7402/127.0.0.1:$((port + 2))/"
    -e "s/192.0.2.1:7400/127.0.0.1:$signer_port/; s|enforcing/|&regtest/|"
  )
  {
    printf '%s\n' regtest=1 '[regtest]' "bind=127.0.0.1:$(($(get_peer_port $((stock + 1))) + 1))=onion" listenonion=0 dnsseed=0 upnp=0
    read_block pools.md ini | sed "${edits[@]}"
  } > enforcing/litecoin.conf
  read_block pools.md toml | sed "${edits[@]}" > pawl.toml
# BLOCK
  enforcing_ids[$1]=$!
# BLOCK
  pawl_ids[$1]=$PAWL_PID
}
start_proxy() {
  read_block pools.md haproxy | sed -e "s/:7410/:$proxy_port/; s/10.0.0.1:7402/127.0.0.1:$(($(get_stack_port 0) + 2))/" \
    -e "s/10.0.0.2:7402/127.0.0.1:$(($(get_stack_port 1) + 2))/" > haproxy.cfg
# BLOCK
}
show_template() {
# BLOCK
}
show_activation() {
# BLOCK
}
pause_stack() {
# BLOCK
}
resume_stack() {
# BLOCK
}
# A paused process would not handle the signal of the script's exit.
trap 'kill -CONT $(jobs -p); kill $(jobs -p) || true; wait' EXIT
PATH=$PATH:/usr/sbin

start_enforcing_node 0
start_stock_node 1
call_node 1 createwallet test
miner_address=$(call_node 1 getnewaddress "" bech32)
mine_public_blocks 130
export PAWL_WORK_CHAIN_URL=$(get_node_url 1)
pawl key new --password-file password.txt
pawl key register --owner "$(pawl stake owner)" --password-file password.txt
pawl stake lock --before-genesis --amount 50000000000 --duration 180days
mine_public_blocks 1
height=131
pawl genesis new --name example --anchor-height "$height" --stake-file stake.json
start_pool_signer false
add_stack 1
add_stack 0
start_proxy
wait_until is_ready "$POOL_URL"
has_signal() { show_template | jq -e '.coinbaseaux.flags | startswith("087061776c")'; }
wait_until has_signal

# Before the activation, the pool follows a reorg of its own block.
mine_at_pool 1
call_node 1 invalidateblock "$(call_node 1 getbestblockhash)"
mine_public_blocks 2
height=$((height + 1))
is_template_current() { show_template | jq -e ".height == $((height + 1))"; }
wait_until is_template_current
# 21 of 2,016 blocks are 1%.
mine_at_pool 21
has_activation() { PAWL_RPC_URL=http://127.0.0.1:$(($(get_stack_port 0) + 1)) show_activation | jq -e "$1"; }
wait_until has_activation '.is_activated == false and .signal_percent == 1'
cd "$root"
stop_process "$signer_id"
start_pool_signer true
cd stack-0
wait_until has_activation .is_activated

# A long poll that is open at the paused stack returns the next public block.
run_pool long-poll > heights.txt &
long_poll_id=$!
wait_until test -s heights.txt
pause_stack
mine_public_blocks 1
wait "$long_poll_id"
height=$((height + 1))
test "$(tail -1 heights.txt)" = $((height + 1))
mine_at_pool 2
resume_stack
wait_until is_ready "$GATEWAY_URL"

# Stack B takes over from a killed stack A too.
kill -KILL "${pawl_ids[0]}"
mine_at_pool 2
pawl node --config pawl.toml 2>> pawl.log &
pawl_ids[0]=$!

# Stack A takes over again, and also mines without its border node.
kill -KILL "${pawl_ids[1]}"
mine_at_pool 2
stop_process "${node_ids[2]}"
mine_at_pool 2
start_pool_border 2

# Without A's enforcing node no stack is left, and the pool gets no work until B is back.
stop_process "${enforcing_ids[0]}"
wait_until is_unavailable
(cd ../stack-1 && pawl node --config pawl.toml 2>> pawl.log) &
pawl_ids[1]=$!
mine_at_pool 2
wait_until has_status ".finalized_height == $height"

# After the activation, the pool stays on the certified chain, although its stock node follows a heavier fork.
certified_hash=$(call_node 1 getbestblockhash)
call_node 1 invalidateblock "$certified_hash"
mine_public_blocks 5
wait_until has_height 4 $((height + 4))
run_pool mine 1
wait_until has_status ".finalized_height == $((height + 1))"
test "$(call_node 0 getblockhash "$height")" = "$certified_hash"

# With a new data directory and no peer, stack A knows of no certificate, and gives no template on that fork.
stop_process "${pawl_ids[0]}"
rm -r data
sed -i "s/127.0.0.1:\($signer_port\|$(get_stack_port 0)\)/127.0.0.2:\1/" pawl.toml
litecoind -datadir=enforcing >> enforcing.log &
litecoin-cli -datadir=enforcing -rpcwait getblockcount
pawl node --config pawl.toml 2>> pawl.log &
pawl_ids[0]=$!
is_isolated() { curl -s --user pool:secret "$GATEWAY_URL/ready" | grep 'pawl has no peer'; }
wait_until is_isolated
for _ in {1..6}; do
  sleep 1
  show_template | jq -e ".height == $((height + 2))"
done

# Before the time of its genesis, A is ready on that fork, and not current. The proxy prefers B.
stop_process "${pawl_ids[0]}"
rm -r data
jq '.time_ms += 86400000' ../genesis.json > genesis.json
pawl node --config pawl.toml 2>> pawl.log &
pawl_ids[0]=$!
lacks_lease() { [ "$(curl -s -o /dev/null -w '%{http_code}' --user pool:secret "$1/current")" = 503 ]; }
is_on_fork() { POOL_URL=$GATEWAY_URL show_template | jq -e ".height == $((height + 5))"; }
wait_until is_ready "$GATEWAY_URL"
wait_until is_on_fork
lacks_lease "$GATEWAY_URL"
for _ in {1..6}; do
  sleep 1
  show_template | jq -e ".height == $((height + 2))"
done

# With stack B as its peer, A returns to the certified chain. If no stack has a lease, the pool uses one that is ready.
stop_process "${pawl_ids[0]}"
rm -r data
cp ../genesis.json .
sed -i "s/127.0.0.2:$signer_port/127.0.0.1:$(get_stack_port 1)/" pawl.toml
pawl node --config pawl.toml 2>> pawl.log &
wait_until curl -fs --user pool:secret "$GATEWAY_URL/current"
stop_process "$signer_id"
wait_until lacks_lease "$GATEWAY_URL"
wait_until lacks_lease "http://127.0.0.1:$(($(get_stack_port 1) + 2))"
# The proxy needs up to three checks to notice.
sleep 7
height=$((height + 1))
wait_until is_template_current
