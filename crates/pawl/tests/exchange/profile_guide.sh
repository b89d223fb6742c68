# Surrounds the commands of docs/profiles.md. The fork is a copy of Debian's litecoind with another Bech32 prefix and magic.

/usr/bin/python3 -c '
import sys
binary = open(sys.argv[1], "rb").read()
sys.stdout.buffer.write(binary.replace(b"rltc", b"rexc").replace(bytes.fromhex("fabfb5da"), bytes.fromhex("e1e2e3e4")))
' /usr/lib/litecoin/litecoind > examplecoind
chmod +x examplecoind
node_binary=$root/examplecoind
start_enforcing_node 0
export PAWL_WORK_CHAIN_URL=$(get_node_url 0)
PEER_ADDRESS=127.0.0.1:$(get_peer_port 0)
call_node 0 createwallet test
miner_address=$(call_node 0 getnewaddress "" bech32)
[[ $miner_address == rexc1* ]]
mine_blocks() { call_node 0 generatetoaddress "$1" "$miner_address" > /dev/null; }
mine_blocks 130
read_block profiles.md toml > examplecoin.toml
# BLOCK

# Each wrong value gets an error that names its field.
while read -r field edit; do
  sed "$edit" examplecoin.toml > wrong.toml
  expect_error "$field of the profile" pawl profile check wrong.toml --peer-address "$PEER_ADDRESS"
done << 'END'
genesis_hash s/530827/530828/
is_regtest s/is_regtest = true/is_regtest = false\nblock_interval_ms = 150000/
work_hash s/scrypt/sha256d/
has_mweb s/has_mweb = true/has_mweb = false/;s/, "mweb"//
address.bech32_prefix s/rexc/rltc/
address.key_hash_version s/111/48/
address.script_hash_versions s/196/5/
address.script_hash_versions s/58, 196/196, 58/
node.magic s/e1e2e3e4/fabfb5da/
node.peer_protocol_version s/70012/200/
node.extended_key_prefix s/tpub/xpub/
node.min_version $amin_version = 990000
END
sed s/scrypt/other/ examplecoin.toml > other.toml
pawl profile check other.toml
sed s/rexc/rltc/ examplecoin.toml > wrong.toml
expect_error address.bech32_prefix pawl stake owner --profile wrong.toml
# BLOCK
mine_blocks 1
ANCHOR_HEIGHT=131
# BLOCK
test "$(pawl profile show genesis.json)" = "$(pawl profile show examplecoin.toml)"

# The node needs no option, and names a wrong field of its genesis.
unset PAWL_PROFILE
start_signer 0 $((BASE_PORT + 3))
stop_process "$signer_id"
jq '.work_chain.node.magic = "fabfb5da"' genesis.json > wrong.json
test "$(pawl genesis check wrong.json)" = "$(pawl genesis check)"
sed s/genesis.json/wrong.json/ node.toml > wrong-node.toml
expect_error node.magic command pawl node --config wrong-node.toml
start_signer 0 $((BASE_PORT + 3))
deposit_address=$(call_node 0 getnewaddress "" bech32)
hash=$(call_node 0 sendtoaddress "$deposit_address" 1)
mine_blocks 1
wait_until has_status '.finalized_height == 132'
call_rpc pawl_getWorkChain | jq -e '.network == "examplecoin-regtest" and .unit == "EXC"'
call_rpc pawl_getDeposits '"addresses":["'"$deposit_address"'"]' | grep "$hash"

call_rpc pawl_getCommittee '"height":1' > committee.json
echo "$deposit_address" > addresses.txt
: > own-addresses.txt
service_options=(--committee committee.json --addresses addresses.txt --own-addresses own-addresses.txt --rpc-url "$PAWL_RPC_URL")
expect_error --profile command pawl deposits "${service_options[@]}"
# With swapped versions, the service would watch scripts that the exchange cannot spend.
sed 's/= 111/= 58/; s/\[58, 196\]/[111]/' examplecoin.toml > wrong.toml
pawl deposits "${service_options[@]}" --profile wrong.toml --database wrong.sqlite > wrong.jsonl 2> wrong.log &
wait_until grep 'differs from --profile' wrong.log
kill $! || true
test ! -s wrong.jsonl
# BLOCK
wait_until grep "$hash" credits.jsonl
grep "$deposit_address" credits.jsonl
