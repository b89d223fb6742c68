# Surrounds the commands of docs/staking.md. Node 0 is online, beside a signer. Node 1 is offline, and has no blocks.

litecoin-cli() { command litecoin-cli -datadir="$root/node-$node" "$@"; }
# Selects node $1 and its wallet $2.
select_wallet() {
  node=$1 NODE_URL=$(get_node_url "$1")
  export PAWL_WORK_CHAIN_URL=$NODE_URL/wallet/$2
}
call_wallet() { call_node 0 "-rpcwallet=$1" "${@:2}"; }
mine_blocks() { call_node 0 generatetoaddress "$1" "$miner_address" > /dev/null; }
send_coins() { wait_until has_confirmation "$(call_wallet operator sendtoaddress "$1" "$2")"; }
has_confirmation() { call_wallet operator gettransaction "$1" | jq -e '.confirmations > 0'; }
get_key_stake() { call_rpc pawl_getLockedStake "\"public_key\":$(jq .registration.public_key "$1")" | jq -r .amount; }
has_staker_seats() { call_rpc pawl_getCommittee | jq -e '.members | length == 2'; }
# Signs the PSBT $1 into $2 with the offline node's own method.
sign_with_node() { call_node 1 -rpcwallet=cold walletprocesspsbt "$(cat "$1")" | jq -r .psbt > "$2"; }

start_enforcing_node 0
start_node 1 connect=0
call_node 0 createwallet operator
miner_address=$(call_wallet operator getnewaddress "" bech32)
mine_blocks 140
select_wallet 0 operator
mkdir operator staker
cp password.txt operator/
cp password.txt staker/
cd operator
pawl key new --password-file password.txt
pawl key register --owner "$(pawl stake owner)" --password-file password.txt
pawl stake lock --before-genesis --amount 10000000000 --duration 180days
mine_blocks 1
genesis_options=(--term-length 4)
pawl genesis new --name example --anchor-height 141 --stake-file stake.json
start_signer 0 $((BASE_PORT + 6))
(set +x; while sleep 0.2; do mine_blocks 1; done) &

cd ../staker
select_wallet 1 cold
# BLOCK
select_wallet 0 none
# BLOCK
send_coins "$OWNER_ADDRESS" 120
# BLOCK
expect_error 'pass --psbt' pawl stake lock --amount 200000000 --duration 180days --output hot.json
expect_error 'stake.json exists' pawl stake lock --amount 200000000 --duration 180days --psbt
expect_error 'pawl stake send' pawl stake lock --amount 200000000 --duration 180days
expect_error 'a signature is missing' pawl stake send stake.payment.psbt stake.lock.psbt
expect_error 'expected a PSBT' pawl stake send stake.json
select_wallet 0 operator
expect_error 'no key for an unsigned input' pawl stake sign stake.payment.psbt
expect_error 'could not withdraw the stake' pawl stake sign stake.lock.psbt
select_wallet 1 none
# BLOCK
select_wallet 0 watch
expect_error 'expected the payment and the lock' pawl stake send stake.lock.signed.psbt
sign_with_node stake.withdrawal.psbt incomplete.psbt
expect_error 'pawl stake sign' pawl stake send --dry-run incomplete.psbt
pawl stake send --dry-run <(cat stake.withdrawal.signed.psbt)
pawl stake send --dry-run <(base64 -d stake.withdrawal.signed.psbt | od -An -v -tx1)
# A finalized withdrawal has neither the stake's script field nor its amount. Its signature is still verified.
decoded=$(call_node 0 decodepsbt "$(cat stake.withdrawal.signed.psbt)")
read -r signature script < <(jq -r '.inputs[0] | "\(.partial_signatures[]) \(.witness_script.hex)"' <<< "$decoded")
unsigned=$(base64 -d stake.withdrawal.psbt | od -An -v -tx1 | tr -d ' \n')
unsigned=${unsigned:16:2*$(jq .tx.size <<< "$decoded")}
encode_item() { printf '%02x%s' $((${#1} / 2)) "$1"; }
encode_withdrawal() { echo "${unsigned:0:8}0001${unsigned:8:-8}02$(encode_item "$1")$(encode_item "$script")${unsigned: -8}"; }
encode_withdrawal "$signature" > valid.txn
pawl stake send --dry-run valid.txn
encode_withdrawal "${signature:0:30}$(tr 0-9a-f 1-9a-f0 <<< "${signature:30:1}")${signature:31}" > invalid.txn
expect_error 'not a valid SIGHASH_ALL signature' pawl stake send --dry-run invalid.txn
select_wallet 1 cold
pawl stake sign stake.lock.psbt 2>&1 | grep "signing key $(jq -r .registration.public_key registration.json)"
expect_error 'already signed' pawl stake sign stake.withdrawal.signed.psbt
call_node 1 -named createwallet wallet_name=locked passphrase=password
select_wallet 1 locked
expect_error walletpassphrase pawl stake sign stake.payment.psbt
select_wallet 0 watch
test "$(call_wallet watch getbalance)" = 120.00000000
# BLOCK
pawl stake send stake.lock.signed.psbt stake.payment.signed.psbt
test "$(get_key_stake registration.json)" = 200000000
expect_error 'the stake is locked until' pawl stake send stake.withdrawal.signed.psbt
expect_error 'cannot be extended' pawl stake renew --stake-file stake.json --output renewed.json --duration 1day --psbt
# The signing wallet has broadcast the payment of a lock that is too short to count.
pawl stake lock --amount 200000000 --duration 1hour --before-genesis --output short.json --psbt
for name in payment lock; do sign_with_node short.$name.psbt short.$name.txt; done
call_node 0 sendrawtransaction "$(call_node 0 finalizepsbt "$(cat short.payment.txt)" | jq -r .hex)"
expect_error 'never drawn' pawl stake send --stake-file short.json short.payment.txt short.lock.txt
test -z "$(call_node 0 gettxout "$(jq -r '.stake.transaction_hash[2:]' short.json)" 0)"
# The staker's key has no signer, so it gets seats and no credit.
wait_until has_staker_seats

# Only the node's clock passes the lock, so that pawl still counts a renewed one.
call_node 0 setmocktime $(($(date +%s) + 181 * 86400))
mine_blocks 11
# BLOCK
select_wallet 1 cold
pawl stake sign renewed.payment.psbt renewed.lock.psbt
select_wallet 0 watch
pawl stake send --stake-file renewed.json renewed.*.signed.psbt
test "$(get_key_stake registration.json)" = "$(jq -r .stake.amount renewed.json)"
# BLOCK
select_wallet 1 cold
pawl stake sign renewed.withdrawal.psbt
select_wallet 0 watch
# BLOCK
pawl stake send --stake-file renewed.json renewed.withdrawal.signed.psbt
test "$(get_key_stake registration.json || true)" != "$(jq -r .stake.amount renewed.json)"
call_wallet watch getbalance | jq -e '119.99 < . and . < 120'

cd ../operator
# BLOCK
call_node 0 createwallet delegator
send_coins "$(call_wallet delegator getnewaddress "" bech32)" 21
select_wallet 0 delegator
# BLOCK
# A second owner uses the same registration, from P2SH-SegWit coins, and signs without pawl.
nested_address=$(call_node 1 -rpcwallet=cold getnewaddress "" p2sh-segwit)
call_wallet watch importmulti "$(call_node 1 -rpcwallet=cold getaddressinfo "$nested_address" | jq -c '[{desc, timestamp: "now", watchonly: true}]')"
send_coins "$nested_address" 20
select_wallet 0 watch
pawl stake lock --registration-file open-registration.json --output cold.json --amount 13000000000 --duration 180days --psbt
sign_with_node cold.payment.psbt payment.txt
sign_with_node cold.lock.psbt lock.txt
base64 -d lock.txt > lock.bin
pawl stake send --stake-file cold.json payment.txt lock.bin
test "$(get_key_stake open-registration.json)" = 25000000000
select_wallet 0 operator
expect_error "lacks the stake's owner key" pawl stake withdraw --stake-file delegation.json
select_wallet 0 delegator
pawl stake withdraw --stake-file delegation.json --to "$miner_address"
test "$(get_key_stake open-registration.json)" = 23000000000

call_rpc pawl_getCommittee '"height":'"$(pawl status --json | jq .checkpoint_height)" > committee.json
FIRST_TERM=0 LAST_TERM=$(($(jq .term committee.json) - 1))
# BLOCK
pawl participation report participation.jsonl --committee committee.json --last-term "$LAST_TERM" --budget 1000 --json > report.json
select_key() { jq -e ".keys[] | select(.public_key == $(jq .registration.public_key "$1")) | $2" report.json; }
select_key registration.json ".credited_term_count == $((LAST_TERM + 1)) and .payout == \"1000\""
select_key ../staker/registration.json '.term_count > 0 and .credited_term_count == 0 and .signed_certificate_count == 0'
