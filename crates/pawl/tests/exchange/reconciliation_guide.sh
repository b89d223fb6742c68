# Surrounds the commands of docs/reconciliation.md. A hot and a watch-only cold wallet get an exchange's traffic.

start_node 0 "$(read_block bitcoin.md ini | sed "s/:9333/:$(get_peer_port 0)/")" mempoolreplacement=1 checkmempool=0 walletrbf=1
call_wallet() { call_node 0 -rpcwallet="$1" "${@:2}"; }
create_address() { call_wallet "$1" getnewaddress "" "${2:-bech32}"; }
mine_blocks() { call_node 0 generatetodescriptor "$1" 'raw(51)' > /dev/null; }
query_database() { sqlite3 -cmd '.timeout 10000' deposits.sqlite "$1"; }
has_state() { [ "$(query_database "SELECT state FROM pawl_pending_deposits WHERE transaction_hash = '0x$1'")" = "$2" ]; }
finalize_blocks() {
  mine_blocks "$1"
  wait_until has_status ".finalized_height == $(call_node 0 getblockcount)"
  local height
  height=$(call_rpc pawl_getStatus | jq .checkpoint_height)
  until [ "$(query_database 'SELECT checkpoint_height FROM pawl_cursor')" = "$height" ]; do sleep 0.1; done
}
sum_balances() {
  for name in hot cold; do call_wallet $name getbalances; done | jq -s '[.[][][] * 1e8 | round] | add'
}
# The statement's closing balance must be $1, and the jq filter $2 must hold. `total` is in coins.
check_statement() {
  (pawl deposits reconcile --json --wallet hot --wallet cold "${@:3}") > statement.json
  jq -e "def total(name): .totals[name].amount | tonumber / 1e8; .closing_balance == \"$1\" and $2" statement.json
}

for name in customer mweb hot safe; do call_node 0 createwallet $name; done
call_node 0 createwallet cold true
call_node 0 generatetoaddress 20 "$(create_address customer)" > /dev/null
# The exchange has coins before the anchor, and one of them matures after it.
call_node 0 generatetoaddress 1 "$(create_address hot)" > /dev/null
mine_blocks 410
call_wallet customer sendtoaddress "$(create_address mweb mweb)" 20
call_node 0 generatetoaddress 1 "$(create_address hot)" > /dev/null
export PAWL_WORK_CHAIN_URL=$(get_node_url 0)/wallet/customer
pawl key new --password-file password.txt
pawl key register --owner "$(pawl stake owner)" --password-file password.txt
pawl stake lock --before-genesis --amount 1000000000 --duration 180days
mine_blocks 1
pawl genesis new --name example --anchor-height 433 --time "$(date -u -d '1 minute ago' +%FT%TZ)" --stake-file stake.json
opening_balance=$(sum_balances)
start_signer 0 $((BASE_PORT + 3))
export PAWL_WORK_CHAIN_URL=$(get_node_url 0)
mine_blocks 1
wait_until has_status '.finalized_height == 434'
call_rpc pawl_getCommittee '"height":1' > committee.json
addresses=("$(create_address hot)" "$(create_address hot legacy)" "$(create_address hot p2sh-segwit)")
hot_address=$(create_address hot) cold_address=$(create_address safe) stranger_address=$(create_address customer)
call_wallet cold importaddress "$cold_address" "" false
printf '%s\n' "${addresses[@]}" > addresses.txt
printf '%s\n' "$hot_address" "$cold_address" > own-addresses.txt
pawl deposits --committee committee.json --addresses addresses.txt --own-addresses own-addresses.txt \
  --rpc-url "$PAWL_RPC_URL" --pending-deposits > credits.jsonl &

# A customer bumps the fee of a deposit.
replaced_hash=$(call_wallet customer sendtoaddress "${addresses[0]}" 30)
wait_until has_state "$replaced_hash" seen
hash=$(call_wallet customer bumpfee "$replaced_hash" | jq -r .txid)
wait_until has_state "$hash" seen
mine_blocks 1
call_wallet customer sendmany "" '{"'"${addresses[1]}"'":4,"'"${addresses[2]}"'":6,"'"$hot_address"'":2}'
call_wallet mweb sendtoaddress "${addresses[1]}" 1
call_wallet mweb sendtoaddress "$(create_address hot mweb)" 3
reward_hash=$(call_node 0 getblock "$(call_node 0 generatetoaddress 1 "${addresses[2]}" | jq -r '.[0]')" | jq -r '.tx[0]')
finalize_blocks 7
has_state "$hash" ""
wait_until has_state "$replaced_hash" dropped
reward=$(call_wallet hot gettransaction "$reward_hash" | jq '.details[0].amount')
first_height=$(call_node 0 getblockcount) first_balance=$(sum_balances)
check_statement "$first_balance" ".opening_balance == \"$opening_balance\" and total(\"credits\") == 41 and total(\"other_income\") == 2
  and total(\"income_without_receipt\") == 3 and total(\"immature_coinbase\") == $reward and total(\"fees\") == 0"

# A sweep, a batch with a fee bump, a payment to an own customer, and one whose outputs are all change.
call_wallet hot sendtoaddress "$cold_address" 25
finalize_blocks 1
withdrawal=$(call_wallet hot sendmany "" '{"'"$stranger_address"'":5,"'"$(create_address customer)"'":7}')
call_wallet hot bumpfee "$withdrawal"
finalize_blocks 1
call_wallet hot sendtoaddress "${addresses[0]}" 0.5
finalize_blocks 1
call_wallet hot sendtoaddress "$(call_wallet hot getrawchangeaddress bech32)" 8
finalize_blocks 1
# Into MWEB, and out of it to a stranger and to the wallet itself.
call_wallet hot sendtoaddress "$(create_address hot mweb)" "$(call_wallet hot getbalance)" "" "" true
finalize_blocks 1
call_wallet hot sendtoaddress "$(create_address mweb mweb)" 0.25
finalize_blocks 1
call_wallet hot sendtoaddress "$stranger_address" 0.75
finalize_blocks 1
call_wallet hot sendtoaddress "$hot_address" 10
finalize_blocks 100
second_height=$(call_node 0 getblockcount) second_balance=$(sum_balances)
period_check="total(\"withdrawals\") == -13 and .totals.fees.count == 8 and total(\"other_income\") == 0
  and total(\"immature_coinbase\") == -$reward and .opening_balance == \"$first_balance\""
check_statement "$second_balance" "$period_check" --from-height $((first_height + 1))
check_statement "$first_balance" 'total("credits") == 41' --height "$first_height"

# Later payments change no statement: mined, in the mempool, replaced there, or never sent.
call_wallet customer sendtoaddress "${addresses[0]}" 9
call_wallet hot sendtoaddress "$stranger_address" 1
finalize_blocks 1
call_wallet customer sendtoaddress "${addresses[0]}" 2
call_wallet hot bumpfee "$(call_wallet hot send '{"'"$stranger_address"'":0.1}' null unset 20 '{"add_inputs":true}' | jq -r .txid)"
check_statement "$second_balance" "$period_check" --from-height $((first_height + 1)) --height "$second_height"
finalize_blocks 1
balance=$(sum_balances)
call_wallet hot send '{"'"$stranger_address"'":0.1}' null unset 20 '{"locktime":100000}'
check_statement "$balance" true
# Nor does an unsent one whose outputs are all change, which no listing has.
call_wallet hot send '{"'"$(call_wallet hot getrawchangeaddress bech32)"'":0.1}' null unset 20 '{"locktime":100000}'
check_statement "$balance" true

# Each row has the block that the wallet names, also that of the coinbase.
query_database 'SELECT substr(transaction_hash, 3), block_height, substr(block_hash, 3) FROM pawl_credits' |
  while IFS='|' read -r hash block_height block_hash; do
    call_wallet hot gettransaction "$hash" | jq -e ".blockheight == $block_height and .blockhash == \"$block_hash\""
  done
HEIGHT=$second_height FIRST_HEIGHT=$((first_height + 1))
pawl() { command pawl "$@"; }
# BLOCK
# BLOCK
# BLOCK
grep -E "^${addresses[1]} +2 +5.00000000 LTC$" totals.txt

# Without the cold wallet, the sweep leaves. A payment to an unregistered address is unexplained.
pawl deposits reconcile --wallet hot | grep -E 'other own wallets +1 +-25.00000000 LTC'
unregistered_address=$(create_address hot)
hash=$(call_wallet customer sendtoaddress "$unregistered_address" 1.5)
finalize_blocks 1
pawl deposits reconcile --wallet hot --wallet cold > statement.txt && exit 1 || test $? -eq 3
grep "^unexplained: 1.50000000 LTC in 0x$hash:. to $unregistered_address: .* unregistered" statement.txt
pawl deposits register --role deposit "$unregistered_address"
wait_until pawl deposits reconcile --wallet hot --wallet cold
# The wallet lists a payment to a bare key under that key's address, but it has no receipt.
info=$(call_wallet hot getaddressinfo "${addresses[1]}")
unfunded=$(call_node 0 createrawtransaction '[]' '{"'"${addresses[1]}"'":0.125}')
unfunded=${unfunded/19$(jq -r .scriptPubKey <<< "$info")/2321$(jq -r .pubkey <<< "$info")ac}
funded=$(call_wallet customer fundrawtransaction "$unfunded" | jq -r .hex)
call_node 0 sendrawtransaction "$(call_wallet customer signrawtransactionwithwallet "$funded" | jq -r .hex)"
finalize_blocks 1
pawl deposits reconcile --wallet hot --wallet cold | grep -E 'without a receipt +2 +3.12500000 LTC'
expect_error 'name only one of them' pawl deposits reconcile --wallet hot --wallet hot
# An unsent payment from MWEB change, whose amount the wallet does not list, changes no statement.
pawl deposits reconcile --wallet hot --wallet cold > statement.txt
call_node 0 stop
wait "${node_ids[0]}"
start_node 0 "$(read_block bitcoin.md ini | sed "s/:9333/:$(get_peer_port 0)/")" walletbroadcast=0 wallet=hot wallet=cold wallet=mweb
hash=$(call_wallet hot sendtoaddress "$(create_address mweb mweb)" 0.1)
call_wallet hot gettransaction "$hash" true true | jq -e 'any(.decoded.vin[]; .ismweb)'
pawl deposits reconcile --wallet hot --wallet cold | cmp - statement.txt
# A node that has only certified blocks, but not all of them, is no permanent error.
kill "$signer_id"
wait "$signer_id"
start_enforcing_node 1
call_node 1 createwallet hot
PAWL_WORK_CHAIN_URL=$(get_node_url 1) pawl deposits reconcile --wallet hot && exit 1 || test $? -eq 75
