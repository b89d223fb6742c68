# Surrounds the commands of docs/recovery.md, which the test inserts at the lines "# BLOCK".
# Two signers run under traffic and change a parameter. One is then lost, with withdrawals in flight.

wait_for_status() {
  until pawl status --rpc-url "$RPC_URL" --json 2> /dev/null | jq -e "$1" > /dev/null; do sleep 0.1; done
}
call_rpc() {
  curl -fs "$RPC_URL" -H 'content-type: application/json' -d '{"jsonrpc":"2.0","id":1,"method":"'"$1"'","params":{'"${2:-}"'}}'
}
start_nodes() {
  node_ids=()
  for config in "$@"; do
    pawl node --config "$config" 2>> nodes.log &
    node_ids+=($!)
  done
}

pawl testnet init net --nodes 2 --accounts 2 --confirmation-delay 500ms --term-length 3 --block-rate 8 --base-port "$BASE_PORT"
RPC_URL=$(jq -r '.nodes[0].rpc_url' net/manifest.json)
mapfile -t configs < <(jq -r --arg root "$PWD/net/" '$root + .nodes[].config_path' net/manifest.json)
cp net/genesis.json net/committee.json "$(dirname "${configs[0]}")"
cd "$(dirname "${configs[0]}")"
start_nodes "${configs[@]}"
wait_for_status '.checkpoint_height > 0'

pawl wallet new
CUSTOMER=$(pawl wallet address --test-account 100)
DEPOSIT_ADDRESS=$(pawl wallet address --test-account 101)
echo "$DEPOSIT_ADDRESS" > addresses.txt
pawl deposits --committee committee.json --addresses addresses.txt --rpc-url "$RPC_URL" > /dev/null &
service_id=$!
OLD_HASH=$(pawl wallet send --rpc-url "$RPC_URL" --test-account 1 --to "$DEPOSIT_ADDRESS" --amount 1)
pawl wallet send --rpc-url "$RPC_URL" --test-account 0 --to "$(pawl wallet address)" --amount 1000000
(
  set +x
  until [ -e traffic-ends ]; do
    pawl wallet send --rpc-url "$RPC_URL" --test-account 1 --to "$DEPOSIT_ADDRESS" --amount 1 --wait=accepted --timeout 2s &> /dev/null || true
    sleep 0.1
  done
) &
traffic_id=$!

call_rpc pawl_getCommittee > current.json
hash=$(pawl change new delay.json --committee current.json --set confirmation_delay_ms=600 | grep -o '0x[0-9a-f]*$' | tail -1)
for config in "${configs[@]}"; do
  printf '\n[[signer.approved_changes]]\nfile = "%s"\nhash = "%s"\n' "$PWD/delay.json" "$hash" >> "$config"
done
kill "${node_ids[@]}"
wait "${node_ids[@]}"
start_nodes "${configs[@]}"
wait_for_status '.confirmation_delay_ms == 600'

# The first two withdrawals are final. The others cannot be, because the second signer is lost.
for nonce in 0 1 2 3; do
  level=accepted
  [ "$nonce" != 1 ] || level=final
  [ "$nonce" != 2 ] || kill -KILL "${node_ids[1]}"
  pawl wallet send --rpc-url "$RPC_URL" --nonce "$nonce" --idempotency-key "order-$nonce" --to "$CUSTOMER" --amount 100 --memo "order $nonce" --wait="$level"
  echo "order-$nonce $nonce $CUSTOMER 100 order $nonce" >> unfinished-withdrawals.txt
done
kill "${node_ids[0]}" "$service_id"
wait "${node_ids[0]}" "$service_id"
AGREED_TIME=$(TZ=Asia/Kolkata date -Iseconds -d '1 hour ago')

# BLOCK
# BLOCK
# BLOCK
# Step 6, by an operator who forgets to remove approved_changes.
sed -i -e 's|^genesis_file = .*|genesis_file = "recovery/genesis.json"|' -e 's|^data_directory = .*|data_directory = "new-data"|' \
  -e "s|^chain_id = .*|chain_id = $(jq .chain_id recovery/committee.json)|" "${configs[0]}"
start_nodes "${configs[0]}"
wait_for_status '.checkpoint_height > 0 and .confirmation_delay_ms == 600'
# BLOCK
# BLOCK
# BLOCK

touch traffic-ends
wait "$traffic_id"
pawl wallet track "$OLD_HASH" --rpc-url "$RPC_URL" | grep 'halted chain'
call_rpc pawl_getDeposits | jq -e --arg hash "$OLD_HASH" '.result.deposits[0].transaction_hash == $hash'
pawl wallet send --rpc-url "$RPC_URL" --test-account 1 --to "$DEPOSIT_ADDRESS" --amount 1
get_balance() { pawl wallet balance "$1" --rpc-url "$RPC_URL" --json | jq -r .finalized.balance; }
test "$(get_balance "$CUSTOMER")" = 400
until [ "$(sqlite3 deposits.sqlite 'SELECT count(*) FROM pawl_credits')" = "$(get_balance "$DEPOSIT_ADDRESS")" ]; do sleep 0.1; done
# A bundle has the credits of both chains, unless it starts at a height. Each credit has the amount 1.
total_bundle() {
  command pawl deposits export --committee recovery/committee.json --rpc-url "$RPC_URL" "$@" > bundle.jsonl
  pawl verify --committee recovery/committee.json bundle.jsonl | awk '$1 == "total" { print $3 }'
}
test "$(total_bundle)" = "$(get_balance "$DEPOSIT_ADDRESS")"
halted_count=$(jq -s 'reduce .[] as $line ([false, 0];
  if $line.checkpoint then .[0] = $line.checkpoint.recovery elif $line.deposit and .[0] then .[1] += 1 else . end) | .[1]' bundle.jsonl)
test "$halted_count" -gt 0
test "$(total_bundle --from 1)" = $(($(get_balance "$DEPOSIT_ADDRESS") - halted_count))

# A second recovery replaces a parameter, and keeps the history of the first.
kill "${node_ids[0]}"
wait "${node_ids[0]}"
pawl key export-guard second-export.json
pawl genesis recover --genesis-file recovery/genesis.json --data-directory new-data --guard second-export.json \
  --time "$AGREED_TIME" --set confirmation_delay=700ms --output-directory second
pawl key renew-guard second/genesis.json
sed -i -e 's|recovery/genesis|second/genesis|' -e 's|new-data|second-data|' -e '/^chain_id/d' -e '/approved_changes/,$d' "${configs[0]}"
start_nodes "${configs[0]}"
wait_for_status '.checkpoint_height > 0 and .confirmation_delay_ms == 700'
pawl wallet track "$OLD_HASH" --rpc-url "$RPC_URL" | grep 'halted chain'
call_rpc pawl_getDeposits | jq -e --arg hash "$OLD_HASH" '.result.deposits[0].transaction_hash == $hash'

# A node without the history says so, instead of omitting it or calling an old cursor invalid.
old_cursor=$(call_rpc pawl_getDeposits | jq .result.next_cursor)
kill "${node_ids[0]}"
wait "${node_ids[0]}"
rm second/history.jsonl
sed -i 's|second-data|empty-data|' "${configs[0]}"
start_nodes "${configs[0]}"
wait_for_status true
call_rpc pawl_getDeposits | jq -e '.error.code == 1014 and .error.data.next_cursor != null'
call_rpc pawl_getDeposits '"cursor":'"$old_cursor" | jq -e '.error.code == 1014'
