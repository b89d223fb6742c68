# Surrounds the commands of docs/bitcoin.md and docs/recovery.md, which the test inserts at the lines "# BLOCK", and uses the former's two config files.
# One signer launches a network. A copy of that signer then certifies another history, on which the exchange credits.

register_key() {
echo password > password.txt
# BLOCK
}
lock_stake() {
# BLOCK
}
lock_first_stake() {
# BLOCK
}
create_genesis() {
# BLOCK
}
start_service() {
# BLOCK
service_id=$!
}
read_last_checkpoint() {
# `pawl status` exits 1 without finality.
set +o pipefail
# BLOCK
set -o pipefail
}
export_guard() {
# BLOCK
}
recover_genesis() {
# BLOCK
}
leave_other_history() {
# BLOCK
}

# Sites 0 and 1 each have a Litecoin node and a pawl node, on five ports.
select_site() {
  site=$1 port=$((BASE_PORT + 5 * $1))
  export HOME=$root/site-$1 PAWL_WORK_CHAIN_URL=http://user:password@127.0.0.1:$port PAWL_RPC_URL=http://127.0.0.1:$((port + 4))
  mkdir -p "$HOME/.litecoin"
  cd "$HOME"
}
read_block() { sed -n "/^\`\`\`$1/,/^\`\`\`$/{/^\`/!p}" "$GUIDE_DIRECTORY/bitcoin.md"; }
wait_until() { until "$@" > /dev/null 2>&1; do sleep 0.1; done; }
has_status() { { pawl status --json || true; } | jq -en "input | $1"; }
has_rows() { [ "$(sqlite3 deposits.sqlite "SELECT count(*) FROM $1")" = "$2" ]; }
call_rpc() { curl -fs "$PAWL_RPC_URL" -H 'content-type: application/json' -d '{"jsonrpc":"2.0","id":1,"method":"'"$1"'","params":{'"${2:-}"'}}'; }
# A short delay replaces the default of a new network.
pawl() {
  [ "$1 $2" != "genesis new" ] || set -- "$@" --confirmation-delay 300ms --set is_test_network=true --set block_interval=100ms
  if [ "$1" = node ] || [ "$1" = deposits ]; then exec pawl "$@"; else command pawl "$@"; fi
}
start_litecoin() {
  {
    printf '%s\n' regtest=1 '[regtest]' rpcuser=user rpcpassword=password rpcbind=127.0.0.1 rpcallowip=127.0.0.1 "rpcport=$port" \
      "bind=127.0.0.1:$((port + 2))=onion" listenonion=0 dnsseed=0 upnp=0 keypool=5 fallbackfee=0.0001 printtoconsole=0
    read_block ini | sed "s/:9333/:$((port + 1))/"
  } > .litecoin/litecoin.conf
  litecoind &
  litecoin_id=$!
  wait_until litecoin-cli getblockcount
}
# The arguments are the genesis file, the data directory and the bootstrap addresses.
start_pawl() {
  read_block toml | sed -e '/border_node/,$d' -e '/^advertised_address/d' -e "s/0.0.0.0:7400/127.0.0.1:$((port + 3))/" \
    -e "s/:9332/:$port/; s/:9333/:$((port + 1))/; s/genesis.json/$1/; s/\"data\"/\"$2\"/; s/\"192.0.2.1:7400\"/${3:-}/" \
    -e "s/^\[rpc\]/&\nlisten_address = '127.0.0.1:$((port + 4))'/; s/^cookie_file.*/rpc_user = 'user'\npassword_file = 'password.txt'/" > node.toml
  [ ! -d guard ] || printf '%s\n' '[signer]' "keystore_file = 'keystore.json'" "password_file = 'password.txt'" "guard_directory = 'guard'" >> node.toml
  pawl node --config node.toml 2>> node.log &
  pawl_ids[site]=$!
  wait_until has_status true
}
stop_process() { kill "$1" && wait "$1"; }
mine_blocks() { litecoin-cli generatetoaddress "$1" "$MINER_ADDRESS" > /dev/null; }
finalize_block() {
  mine_blocks 1
  wait_until has_status ".finalized_height == $(litecoin-cli getblockcount)"
}
# Mines a payment from output $1:$2 to $3, with an operation appended to its legacy input, as a miner can.
mine_rewritten_payment() {
  local unsigned signed
  unsigned=$(litecoin-cli createrawtransaction '[{"txid":"'"$1"'","vout":'"$2"'}]' '{"'"$3"'":'"$4"'}')
  signed=$(litecoin-cli signrawtransactionwithwallet "$unsigned" | jq -r .hex)
  rewritten=$(/usr/bin/python3 -c '
import sys
from bitcoin.core import CMutableTransaction, CTransaction, script
transaction = CMutableTransaction.from_tx(CTransaction.deserialize(bytes.fromhex(sys.argv[1])))
transaction.vin[0].scriptSig += script.OP_NOP
print(transaction.serialize().hex())' "$signed")
  litecoin-cli generateblock "$MINER_ADDRESS" '["'"$rewritten"'"]'
}
find_output() { litecoin-cli listunspent 0 9999 '["'"$1"'"]' | jq -r '.[0] | "\(.txid) \(.vout)"'; }
lock_output() { litecoin-cli lockunspent false '[{"txid":"'"$1"'","vout":'"$2"'}]'; }

root=$PWD
select_site 0
start_litecoin
litecoin-cli createwallet test
MINER_ADDRESS=$(litecoin-cli getnewaddress "" bech32)
HOT_ADDRESS=$(litecoin-cli getnewaddress "" legacy)
DEPOSIT_ADDRESS=$(litecoin-cli getnewaddress "" legacy)
mine_blocks 130
register_key
lock_first_stake
litecoin-cli sendtoaddress "$HOT_ADDRESS" 7
SWEPT_ADDRESS=$(litecoin-cli getnewaddress "" legacy)
litecoin-cli sendtoaddress "$SWEPT_ADDRESS" 3
mine_blocks 1
read -ra old_output < <(find_output "$HOT_ADDRESS")
ANCHOR_HEIGHT=131 AGREED_TIME=$(date -u -d '1 minute ago' +%FT%TZ)
mkdir stakes exports joiner
cp stake.json stakes/
create_genesis
start_pawl genesis.json data
finalize_block
message=$(pawl wallet balance --test-account 0 2>&1) && exit 1
[[ $message == *"use that node's wallet"* ]]

# The exchange's wallet has only the hot address's coin; the other coins are a customer's.
call_rpc pawl_getCommittee '"height":1' | jq .result > committee.json
echo bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4 > addresses.txt
(pawl deposits --committee committee.json --addresses addresses.txt --rpc-url "$PAWL_RPC_URL") 2> service.log && exit 1
grep 'add --own-addresses' service.log
(pawl deposits --committee committee.json --addresses addresses.txt --own-addresses /dev/null --rpc-url "$PAWL_RPC_URL") 2> service.log && exit 1
grep 'it is not an address of litecoin-regtest' service.log
printf '%s\n' "$HOT_ADDRESS" "$DEPOSIT_ADDRESS" "$SWEPT_ADDRESS" > addresses.txt
# This output precedes the anchor, and is spent before the database exists.
read -ra swept_output < <(find_output "$SWEPT_ADDRESS")
mine_rewritten_payment "${swept_output[@]}" "$SWEPT_ADDRESS" 2.9
litecoin-cli lockunspent false "$(litecoin-cli listunspent 0 | jq -c --arg hot "$HOT_ADDRESS" 'map(select(.address != $hot) | {txid, vout})')"
# Litecoin Core lists an MWEB coin without `vout`.
litecoin-cli() {
  [ "$1" = listunspent ] || { command litecoin-cli "$@"; return; }
  command litecoin-cli "$@" | jq '. + [.[0] | del(.vout)]'
}
start_service
unset -f litecoin-cli
grep null own-addresses.txt && exit 1
litecoin-cli lockunspent true
mine_rewritten_payment "${old_output[@]}" "$DEPOSIT_ADDRESS" 6.9
read -ra new_output < <(find_output "$DEPOSIT_ADDRESS")
mine_rewritten_payment "${new_output[@]}" "$HOT_ADDRESS" 6.8
read -ra new_output < <(find_output "$HOT_ADDRESS")
lock_output "${new_output[@]}"
read -ra swept_output < <(find_output "$SWEPT_ADDRESS")
lock_output "${swept_output[@]}"
wait_until has_rows pawl_internal_transfers 3
has_rows pawl_credits 0
has_rows pawl_held_transfers 2
stop_process "$service_id"

(set +x; while sleep 0.2; do mine_blocks 1; done) &
miner_id=$!
(cd joiner && register_key && lock_stake)
kill "$miner_id"
wait "$miner_id" || true
finalize_block

# Two histories, each with its own payment of one coin.
read -ra coin < <(litecoin-cli listunspent 1 9999 '["'"$MINER_ADDRESS"'"]' | jq -r '.[0] | "\(.txid) \(.vout)"')
for index in 0 1; do
  unsigned=$(litecoin-cli createrawtransaction '[{"txid":"'"${coin[0]}"'","vout":'"${coin[1]}"'}]' '{"'"$DEPOSIT_ADDRESS"'":49.9'"$index"'9}')
  payments[index]=$(litecoin-cli signrawtransactionwithwallet "$unsigned" | jq -r .hex)
done
stop_process "${pawl_ids[0]}"
FORK_HEIGHT=$(($(litecoin-cli getblockcount) + 1))
stop_process "$litecoin_id"
cp -r "$HOME" "$root/site-1"
for index in 0 1; do
  select_site "$index"
  start_litecoin
  start_pawl genesis.json data
  hashes[index]=0x$(litecoin-cli sendrawtransaction "${payments[index]}" 0)
  mine_blocks "$((3 * index))"
  finalize_block
done
pawl deposits --committee committee.json --addresses addresses.txt --rpc-url "$PAWL_RPC_URL" > credits.jsonl &
service_id=$!
wait_until grep "${hashes[1]}" credits.jsonl
stop_process "${pawl_ids[1]}"
start_pawl genesis.json data "'127.0.0.1:$((BASE_PORT + 3))'"
wait "$service_id" && exit 1
has_rows pawl_conflicts 1
stop_process "${pawl_ids[1]}"

# The survivors agree on the lighter history of site 0.
select_site 0
wait_until has_status '.finality == "conflict"'
read_last_checkpoint
test "$ANCHOR_HEIGHT" = "$FORK_HEIGHT"
call_rpc pawl_getDeposits '"addresses":["'"$DEPOSIT_ADDRESS"'"]' | jq -r '.result.deposits[].transaction_hash' > agreed.txt
test "$(tail -1 agreed.txt)" = "${hashes[0]}"
stop_process "${pawl_ids[0]}"
export_guard
cp guard-export.json exports/
recover_genesis
start_pawl recovered.json new-data
finalize_block

select_site 1
leave_other_history
cp "$root/site-0/recovered.json" .
rm -r guard deposits.sqlite*
start_pawl recovered.json new-data "'127.0.0.1:$((BASE_PORT + 3))'"
wait_until has_status ".finalized_height == $((FORK_HEIGHT + 1))"
call_rpc pawl_getCommittee '"height":1' | jq .result > committee.json
printf '%s\n' "$DEPOSIT_ADDRESS" > addresses.txt
litecoin-cli loadwallet test || true
# This copy of the wallet has the customer's coins, which the exchange must not list.
litecoin-cli lockunspent false "$(litecoin-cli listunspent 0 | jq -c 'map({txid, vout})')"
(pawl deposits --committee committee.json --addresses addresses.txt --own-addresses /dev/null --rpc-url "$PAWL_RPC_URL") 2> service.log && exit 1
grep 'continues a halted one' service.log
pawl deposits --committee committee.json --addresses addresses.txt --own-addresses /dev/null --start-height 1 --rpc-url "$PAWL_RPC_URL" > credits.jsonl &
select_site 0
litecoin-cli loadwallet test || true
mine_blocks 1
# The new database has the registry of the old one, so the customer must not spend the exchange's coins.
litecoin-cli lockunspent false "$(litecoin-cli listunspent 0 | jq -c --arg miner "$MINER_ADDRESS" 'map(select(.address != $miner) | {txid, vout})')"
hash=$(litecoin-cli sendtoaddress "$DEPOSIT_ADDRESS" 1)
finalize_block
select_site 1
wait_until grep "$hash" credits.jsonl
has_rows pawl_credits 1
