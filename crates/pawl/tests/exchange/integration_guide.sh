# Follows the commands of docs/exchange.md and docs/integration.md. The jobs are the network, the receiver and two instances.

# A node derives the same addresses for each type of script.
KEY=$(jq -r '.[0].desc' wallet.json | grep -o 'tpub[0-9A-Za-z]*')
for form in 'pkh(@)' 'sh(wpkh(@))' 'wsh(sortedmulti(1,@,%))' 'sh(wsh(multi(2,@,%)))'; do
  text=${form/@/$KEY/2/*}
  text=$(call_node "$CUSTOMER_URL" getdescriptorinfo "\"${text/\%/$KEY/3/*}\"" | jq -r .result.descriptor)
  pawl deposits register --role own --unused --own-lookahead 20 "$text"
  address=$(call_node "$CUSTOMER_URL" deriveaddresses "\"$text\", [19, 19]" | jq -r '.result[0]')
  until call_api "addresses?address=$address" | jq -e '.role == "own" and .derivation_index == 19'; do sleep 0.2; done
done

# The receiver refuses a request without the signature.
status=$(curl -s -o /dev/null -w '%{http_code}' "127.0.0.1:$((PORT + 15))" -H "webhook-timestamp: $(date +%s)" -d '{"credits": []}')
test "$status" = 401

# The receiver hangs, and both instances are killed during the delivery.
read -r receiver_id first_id second_id < <(jobs -p | tail -3 | xargs)
kill -STOP "$receiver_id"
call_node "$CUSTOMER_URL" sendtoaddress "$ADDRESS, 3"
until call_api credits | jq -e '.credits[2].amount == "300000000"'; do sleep 0.2; done
kill -KILL "$first_id" "$second_id" "$receiver_id"
wait "$receiver_id" || true
python3 "$PAWL_SOURCE/scripts/webhook_receiver.py" $((PORT + 15)) webhook-secret.txt > restarted.jsonl &
pawl deposits --committee net/committee.json --rpc-url "$PAWL_RPC_URL" --webhook-timeout 2s \
  --webhook-url "http://127.0.0.1:$((PORT + 15))/credits" --webhook-secret-file webhook-secret.txt &
until grep '"300000000"' restarted.jsonl; do sleep 0.2; done
test "$(wc -l < restarted.jsonl)" = 1

# No message has a private key.
PRIVATE_KEY=$(call_node "$CUSTOMER_URL" dumpprivkey "$(call_node "$CUSTOMER_URL" getnewaddress '' | jq .result)" | jq -r .result)
for arguments in "--committee net/committee.json --rpc-url $PAWL_RPC_URL --descriptor" 'register --role deposit'; do
  read -ra words <<< "$arguments"
  pawl deposits "${words[@]}" "wpkh($PRIVATE_KEY)" 2> error.log && exit 1
  grep 'it has a private key' error.log
  grep "$PRIVATE_KEY" error.log && exit 1
done
true
