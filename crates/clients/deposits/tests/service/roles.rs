//! The recipient's role decides a row, and a doubtful transfer is held while crediting continues.

use pawl_certificate::{Address, Receipt};
use pawl_deposits::{Credit, RegistrationStart, Role, ServiceConfig, run_service};
use pawl_fixtures::*;

use crate::*;

test_on_each_database!(
    sweep_to_an_own_address_is_no_credit_whatever_its_sender,
    transfer_between_registered_addresses_is_held_until_it_is_resolved,
    deposit_from_an_address_that_was_listed_by_mistake_is_credited,
    deposit_to_an_address_with_a_wrong_role_is_credited_after_the_correction,
    own_file_overrides_a_registration_and_no_explicit_role,
    missing_rows_return_without_a_stop_although_a_sender_was_listed_later,
    all_addresses_applies_until_set_role_ends_it,
    address_of_the_nodes_network_is_stored_and_reported_as_it_is_listed,
    credit_has_the_text_of_any_registration_of_its_address,
);

/// Returns a chain with one checkpoint for each pair of a sender and a recipient, and its receipts.
pub fn create_transfers<const N: usize>(pairs: [(u8, u8); N]) -> (Setup, [Receipt; N]) {
    let receipts = std::array::from_fn(|index| {
        let [sender, recipient] = <[u8; 2]>::from(pairs[index]).map(|byte| Address([byte; 32]));
        Receipt { sender, recipient, ..create_receipt(index as u64) }
    });
    let mut chain = TestChain::create_sample(0);
    receipts.iter().for_each(|receipt| chain.append_checkpoint(vec![receipt.clone()]));
    (Setup::new(chain), receipts)
}

fn read_held_transfers(database: &TestDatabase) -> Vec<Receipt> {
    let receipts = database.read_transfers("pawl_held_transfers");
    assert_eq!(read_state(database)["held_count"], receipts.len());
    receipts
}

/// The hot wallet 7 is in both files. Address 0 is listed after its sweep, and 8, which is change, never.
fn sweep_to_an_own_address_is_no_credit_whatever_its_sender(database: TestDatabase) {
    let (setup, [deposit, sweeps @ ..]) = create_transfers([(9, 0), (0, 7), (8, 7), (7, 7)]);
    setup.list_own_addresses(&[7]);
    setup.watch_recipients(&[7]);
    assert_eq!(setup.run_until(&database, 4).unwrap(), []);
    setup.watch_recipients(&[0, 7]);
    setup.run_until(&database, 4).unwrap();
    // The row of the swept output is lost.
    database.execute_sql("DELETE FROM pawl_credits; DELETE FROM pawl_internal_transfers");
    setup.run_until(&database, 4).unwrap();
    assert_eq!(database.read_credits(), [deposit]);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), sweeps);
    assert_eq!(read_held_transfers(&database), []);
}

fn transfer_between_registered_addresses_is_held_until_it_is_resolved(database: TestDatabase) {
    let (setup, [withdrawal, top_up, sweep, deposit]) =
        create_transfers([(7, 0), (1, 1), (0, 7), (9, 2)]);
    setup.run_until(&database, 0).unwrap();
    // The wallet is listed while the service is down.
    setup.list_own_addresses(&[7]);
    assert_eq!(setup.run_until(&database, 4).unwrap(), std::slice::from_ref(&deposit));
    assert_eq!(read_held_transfers(&database), [withdrawal.clone(), top_up.clone()]);
    let resolve = |receipt: &Receipt, should_credit| {
        open_operator(&database).resolve_transfer(get_transfer_key(receipt), should_credit)
    };
    assert_error(resolve(&sweep, true), "is no deposit address");
    assert_error(resolve(&deposit, false), "a credit is permanent");
    assert_error(resolve(&create_receipt(99), true), "has no row");
    for _ in 0..2 {
        resolve(&withdrawal, true).unwrap();
        resolve(&top_up, false).unwrap();
        assert_eq!(setup.run_rescan(&database, 4).unwrap(), []);
    }
    assert_eq!(database.read_credits(), [deposit, withdrawal]);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [top_up, sweep]);
    assert_eq!(read_held_transfers(&database), []);
    assert_eq!(read_state(&database)["correction_count"], 0);
}

/// Address 9 is a customer's own. It has income, and deposits before and after the correction.
fn deposit_from_an_address_that_was_listed_by_mistake_is_credited(database: TestDatabase) {
    let (setup, [income, first, second]) = create_transfers([(8, 9), (9, 1), (9, 1)]);
    setup.watch_recipients(&[1, 9]);
    setup.run_until(&database, 2).unwrap();
    let rows = set_role(&database, 9, Role::Foreign);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.get_key())), [get_transfer_key(&income)]);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), [income]);
    // The file still lists it.
    assert_eq!(setup.run_until(&database, 3).unwrap(), std::slice::from_ref(&second));
    assert_eq!(read_held_transfers(&database), std::slice::from_ref(&first));
    open_operator(&database).resolve_transfer(get_transfer_key(&first), true).unwrap();
    // A repair does not credit its income again.
    database.execute_sql("DELETE FROM pawl_credits");
    assert_eq!(setup.run_until(&database, 3).unwrap(), [first, second]);
}

fn deposit_to_an_address_with_a_wrong_role_is_credited_after_the_correction(
    database: TestDatabase,
) {
    let (setup, [to_own, to_foreign]) = create_transfers([(9, 0), (9, 1)]);
    setup.run_until(&database, 0).unwrap();
    set_role(&database, 0, Role::Own);
    set_role(&database, 1, Role::Foreign);
    assert_eq!(setup.run_until(&database, 2).unwrap(), []);
    assert_error(
        register(&database, 0, Role::Deposit, RegistrationStart::Unused),
        "has the role own",
    );
    assert_eq!(set_role(&database, 0, Role::Deposit).len(), 1);
    assert_eq!(set_role(&database, 1, Role::Deposit), []);
    assert_eq!(read_held_transfers(&database), [to_own]);
    assert_eq!(setup.run_until(&database, 2).unwrap(), [to_foreign]);
}

fn own_file_overrides_a_registration_and_no_explicit_role(database: TestDatabase) {
    let (setup, [early, _, deposit]) = create_transfers([(8, 0), (8, 0), (8, 1)]);
    setup.run_until(&database, 1).unwrap();
    set_role(&database, 1, Role::Deposit);
    setup.list_own_addresses(&[0, 1]);
    assert_eq!(setup.run_until(&database, 3).unwrap(), [deposit]);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), [early]);
}

fn missing_rows_return_without_a_stop_although_a_sender_was_listed_later(database: TestDatabase) {
    let (setup, [late_sender, internal, deposit]) = create_transfers([(5, 1), (3, 2), (9, 2)]);
    setup.run_until(&database, 3).unwrap();
    database.execute_sql("DELETE FROM pawl_credits; DELETE FROM pawl_internal_transfers");
    setup.watch_recipients(&[5]);
    assert_eq!(setup.run_until(&database, 3).unwrap(), [deposit]);
    assert_eq!(read_held_transfers(&database), [internal]);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), std::slice::from_ref(&late_sender));
    let key @ (transaction_hash, output_index) = get_transfer_key(&late_sender);
    let difference = pawl_deposits::DifferenceKind::Invalid;
    let differences = open_operator(&database).compare_keys(&[key], Some(0)).unwrap();
    assert_eq!(
        differences,
        [pawl_deposits::Difference { difference, transaction_hash, output_index }]
    );
}

/// Address 3 is never listed, and 1 pays it.
fn all_addresses_applies_until_set_role_ends_it(database: TestDatabase) {
    let (setup, receipts) = create_transfers([(1, 2), (1, 3), (1, 2), (1, 3), (1, 3), (9, 2)]);
    setup.watch_recipients(&[1, 2]);
    setup.run_until(&database, 2).unwrap();
    setup.node.set_final_height(4);
    let result = run_with(enable_wildcard(setup.create_config(&database, 6)), |_| {
        if database.read_credits().len() == 2 {
            assert_error(setup.run_until(&database, 6), "set-role all foreign");
            open_operator(&database).end_wildcard().unwrap();
            setup.node.set_final_height(6);
        }
    });
    assert_error(result, "changed from --all-addresses");
    let expected = [2, 3, 5].map(|index| receipts[index].clone());
    // A repair gives each checkpoint the rule that it had.
    for _ in 0..2 {
        setup.run_until(&database, 6).unwrap();
        assert_eq!(sort_receipts(database.read_credits()), sort_receipts(expected.to_vec()));
        assert_eq!(database.read_transfers("pawl_internal_transfers"), receipts[..1]);
        database.execute_sql("DELETE FROM pawl_credits; DELETE FROM pawl_internal_transfers");
    }
}

#[test]
fn under_the_wildcard_only_a_formerly_foreign_address_needs_a_backfill() {
    let ((setup, [first, skipped, internal]), database) =
        (create_transfers([(9, 1), (9, 2), (9, 1)]), TestDatabase::create_sqlite());
    let run_until = |height, should_defer_indexes| {
        let config = enable_wildcard(setup.create_config(&database, height));
        run_with(ServiceConfig { should_defer_indexes, ..config }, |_| {}).unwrap()
    };
    assert_eq!(run_until(1, true), [first]);
    setup.list_own_addresses(&[1]);
    set_role(&database, 2, Role::Foreign);
    assert_eq!(run_until(3, true), []);
    assert_eq!(database.read_transfers("pawl_internal_transfers"), [internal]);
    set_role(&database, 2, Role::Deposit);
    assert_eq!(run_until(3, false), [skipped]);
}

fn create_output_setup(texts: &[&str]) -> Setup {
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(Vec::new());
    let create_output = |(id, text): (u64, &&str)| Receipt {
        recipient: pawl_bitcoin_types::parse_recipient(text).unwrap(),
        output_index: Some(0),
        ..create_receipt(id)
    };
    chain.append_checkpoint((0..).zip(texts).map(create_output).collect());
    Setup::new(chain)
}

fn list_reported_texts(config: ServiceConfig) -> Vec<String> {
    let (sender, groups) = std::sync::mpsc::channel();
    run_service(config, move |credits: &[Credit]| Ok(sender.send(credits.to_vec())?)).unwrap();
    groups.iter().flatten().filter_map(|credit| credit.address).collect()
}

const BITCOIN_TEXTS: [&str; 2] =
    ["1BgGZ9tcN4rm9KBzDn7KprQz87SZ26SAMH", "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"];

fn address_of_the_nodes_network_is_stored_and_reported_as_it_is_listed(database: TestDatabase) {
    let (setup, [first, second]) = (create_output_setup(&BITCOIN_TEXTS), BITCOIN_TEXTS);
    std::fs::write(&setup.address_file, format!("name,address\na,{first}\nb,{second}\n")).unwrap();
    assert_error(setup.run_until(&database, 2), "the nodes run the built-in chain");
    setup.node.set_network("litecoin");
    assert_error(setup.run_until(&database, 2), "it is not an address of litecoin");
    let listed = vec![pawl_deposits::parse_address(second).unwrap()];
    let result = open_operator(&database).register_addresses(
        listed,
        Role::Deposit,
        RegistrationStart::Unused,
    );
    assert_error(result, "it is not an address of litecoin");
    // One node that reports the network suffices, also if it is slow.
    let honest_node = setup.runtime.block_on(MockNode::start_honest(&setup.chain));
    honest_node.set_network("bitcoin");
    honest_node.set_network_delay(std::time::Duration::from_secs(1));
    let mut config = setup.create_config(&database, 2);
    config.rpc_urls.push(honest_node.url.parse().unwrap());
    assert_eq!(list_reported_texts(config), BITCOIN_TEXTS);
    let query =
        "SELECT address FROM pawl_credits JOIN pawl_addresses USING (recipient) ORDER BY id";
    assert_eq!(database.query_rows(query).concat(), BITCOIN_TEXTS);
}

fn credit_has_the_text_of_any_registration_of_its_address(database: TestDatabase) {
    let (setup, text) = (create_output_setup(&BITCOIN_TEXTS[1..]), BITCOIN_TEXTS[1]);
    setup.node.set_network("bitcoin");
    for line in [pawl_bitcoin_types::parse_recipient(text).unwrap().to_string(), text.into()] {
        std::fs::write(&setup.address_file, line).unwrap();
        setup.run_until(&database, 1).unwrap();
    }
    setup.watch_recipients(&[9]);
    assert_eq!(list_reported_texts(setup.create_config(&database, 2)), [text]);
}

#[test]
fn payment_from_a_listed_output_or_key_is_held() {
    let (hash, key_hash) = ("07".repeat(32), "751e76e8199196d454941c45d1b3a323f1433bd6");
    let memos = [
        format!("{hash}:1"),
        format!("{hash}:2 {key_hash}"),
        format!("{hash}:3 {}", "08".repeat(20)),
    ];
    let receipts = Vec::from_iter((0..).zip(memos).map(|(id, memo)| Receipt {
        sender: Address([9; 32]),
        recipient: Address([1; 32]),
        memo,
        output_index: Some(0),
        ..create_receipt(id)
    }));
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(receipts.clone());
    let (setup, database) = (Setup::new(chain), TestDatabase::create_sqlite());
    setup.node.set_network("bitcoin");
    std::fs::write(&setup.own_address_file, format!("{hash}:1\n{}\n", BITCOIN_TEXTS[1])).unwrap();
    assert_eq!(setup.run_until(&database, 1).unwrap(), receipts[2..]);
    let list_memos = |rows: &[Receipt]| Vec::from_iter(rows.iter().map(|it| it.memo.clone()));
    assert_eq!(list_memos(&read_held_transfers(&database)), list_memos(&receipts[..2]));
}

#[test]
fn bitcoin_family_chain_needs_own_addresses_even_if_the_nodes_deny_it() {
    let (setup, database) = (create_output_setup(&BITCOIN_TEXTS), TestDatabase::create_sqlite());
    write_addresses(&setup.address_file, setup.list_receipts(2).iter().map(|it| it.recipient));
    let run_without_file = |height| {
        run_with(
            ServiceConfig { own_address_file: None, ..setup.create_config(&database, height) },
            |_| {},
        )
    };
    assert_error(run_without_file(2), "add --own-addresses");
    setup.node.set_network("bitcoin");
    assert_error(run_without_file(0), "add --own-addresses");
    std::fs::write(&setup.own_address_file, "hot wallet\n").unwrap();
    assert_error(setup.run_until(&database, 2), "it holds no address");
    assert_eq!(database.read_credits(), []);
    std::fs::write(&setup.own_address_file, "# none\n").unwrap();
    setup.run_until(&database, 1).unwrap();
    assert_eq!(run_without_file(2).unwrap().len(), 2);
}
