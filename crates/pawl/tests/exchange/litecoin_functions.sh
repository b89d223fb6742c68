# Functions for the guides that run Litecoin nodes. Node INDEX has the ports BASE_PORT + 3 * INDEX and the next two.

root=$PWD
node_binary=litecoind
# Prints the blocks of the language $2 in the guide $1, without their indentation.
read_block() { sed -n "/^ *\`\`\`$2/,/^ *\`\`\`$/{/^ *\`/!{s/^ *//;p}}" "$GUIDE_DIRECTORY/$1"; }
wait_until() { until "$@" > /dev/null 2>&1; do sleep 0.1; done; }
has_status() { { pawl status --json || true; } | jq -en "input | $1"; }
call_rpc() { curl -fs "$PAWL_RPC_URL" --json '{"jsonrpc":"2.0","id":1,"method":"'"$1"'","params":{'"${2:-}"'}}' | jq -e .result; }
get_rpc_port() { echo $((BASE_PORT + 3 * $1)); }
get_peer_port() { echo $((BASE_PORT + 3 * $1 + 1)); }
get_node_url() { echo "http://user:password@127.0.0.1:$(get_rpc_port "$1")"; }
call_node() { command litecoin-cli -datadir="$root/node-$1" "${@:2}"; }
stop_process() { kill "$1" && wait "$1"; }
# Runs a command that must fail with the text $1.
expect_error() {
  local message
  message=$(set +x && "${@:2}" 2>&1) && exit 1
  [[ $message == *"$1"* ]]
}
# Starts node $1 with the other arguments as lines of its config file.
start_node() {
  mkdir -p "$root/node-$1"
  printf '%s\n' regtest=1 '[regtest]' rpcuser=user rpcpassword=password rpcbind=127.0.0.1 rpcallowip=127.0.0.1 \
    "rpcport=$(get_rpc_port "$1")" "bind=127.0.0.1:$(($(get_peer_port "$1") + 1))=onion" listenonion=0 dnsseed=0 upnp=0 \
    keypool=5 fallbackfee=0.0001 printtoconsole=0 "${@:2}" > "$root/node-$1/litecoin.conf"
  "$node_binary" -datadir="$root/node-$1" &
  node_ids[$1]=$!
  wait_until call_node "$1" getblockcount
}
start_enforcing_node() { start_node "$1" "$(read_block bitcoin.md ini | sed "s/:9333/:$(get_peer_port "$1")/")"; }
# Starts a signer from the files in the current directory, beside node $1. It has the ports $2 and $2 + 1, and the
# other arguments are lines of its section `signer`.
start_signer() {
  export PAWL_RPC_URL=http://127.0.0.1:$(($2 + 1))
  printf '%s\n' 'version = 1' "genesis_file = 'genesis.json'" "data_directory = 'data'" \
    '[network]' "listen_address = '127.0.0.1:$2'" '[rpc]' "listen_address = '127.0.0.1:$(($2 + 1))'" \
    '[work_chain.enforcing_node]' "rpc_url = '$(get_node_url "$1")'" "peer_address = '127.0.0.1:$(get_peer_port "$1")'" \
    '[signer]' "keystore_file = 'keystore.json'" "password_file = 'password.txt'" "guard_directory = 'guard'" \
    "${@:3}" > node.toml
  pawl node --config node.toml 2>> node.log &
  signer_id=$!
  wait_until has_status true
}
# A short delay and `genesis_options` replace the defaults of a new network.
genesis_options=()
pawl() {
  [ "$1 $2" != "genesis new" ] ||
    set -- "$@" --confirmation-delay 300ms --set is_test_network=true --set block_interval=100ms "${genesis_options[@]}"
  if [ "$1" = node ] || [ "$1" = deposits ]; then exec pawl "$@"; else command pawl "$@"; fi
}
echo password > password.txt
