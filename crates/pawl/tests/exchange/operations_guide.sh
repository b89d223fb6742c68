# Surrounds the commands of docs/operations.md and docs/configuration.md, which the test inserts at the lines "# BLOCK".
# From the launch on, a customer keeps paying and an exchange credits.

# BLOCK
# BLOCK
# BLOCK
# BLOCK
PAWL_RPC_URL=$(for index in 1 2 3 4; do get_rpc_url "$index"; done | paste -sd,)
export PAWL_RPC_URL
DEPOSIT_ADDRESS=$(pawl wallet address --test-account 100)
echo "$DEPOSIT_ADDRESS" > addresses.txt
pawl deposits --committee committee.json --addresses addresses.txt --rpc-url "$(get_rpc_url 1)" --rpc-url "$(get_rpc_url 2)" > /dev/null &
(
  set +x
  until [ -e traffic-ends ]; do
    pawl wallet send --account-file signer-1/account.json --to "$DEPOSIT_ADDRESS" --amount 1 >> payments.txt 2>> wallet.log
  done
) &
traffic_id=$!
# BLOCK
# BLOCK
# BLOCK
# BLOCK

# The second trusted checkpoint replaces the first.
TRUSTED_URL=$(get_rpc_url 1)
for _ in 1 2; do (
  cd signer-3
# BLOCK
) done
restart_node 3

touch traffic-ends
wait "$traffic_id"
list_credits() { sqlite3 deposits.sqlite 'SELECT transaction_hash FROM pawl_credits ORDER BY id'; }
test "$(wc -l < payments.txt)" -ge 3
until [ "$(list_credits | wc -l)" -ge "$(wc -l < payments.txt)" ]; do sleep 0.1; done
list_credits | diff - payments.txt
