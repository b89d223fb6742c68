//! The exchange's own payment to a deposit address is held, or its credit is listed for review.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use pawl_deposits::{DifferenceKind, Wallet, WalletAnswers, WalletQuery};

use crate::{roles::create_transfers, *};

test_on_each_database!(
    credit_whose_sender_is_registered_later_is_invalid_until_it_is_resolved,
    resolved_credit_is_not_disputed_also_if_an_earlier_release_resolved_it,
    payment_of_a_wallet_is_held_and_nothing_is_credited_without_its_answer,
);

fn list_differences(database: &TestDatabase, booked: &[&Receipt]) -> Vec<DifferenceKind> {
    let keys = Vec::from_iter(booked.iter().copied().map(get_transfer_key));
    let differences = open_operator(database).compare_keys(&keys, None).unwrap();
    differences.iter().map(|it| it.difference).collect()
}

fn credit_whose_sender_is_registered_later_is_invalid_until_it_is_resolved(database: TestDatabase) {
    let (setup, [sweep, withdrawal, deposit]) = create_transfers([(5, 1), (5, 2), (9, 2)]);
    assert_eq!(setup.run_until(&database, 3).unwrap().len(), 3);
    register(&database, 5, Role::Own, RegistrationStart::Earliest).unwrap();
    setup.run_until(&database, 3).unwrap();
    let list_invalid = || database.read_transfers("pawl_invalid_credits");
    assert_eq!(list_invalid(), [sweep.clone(), withdrawal.clone()]);
    assert_eq!(read_state(&database)["credit_reviews"]["pending_count"], 2);
    let booked = [&sweep, &withdrawal, &deposit];
    assert_eq!(list_differences(&database, &booked), [DifferenceKind::Invalid; 2]);

    let resolve = |receipt, should_credit| {
        open_operator(&database).resolve_transfer(get_transfer_key(receipt), should_credit)
    };
    resolve(&sweep, false).unwrap();
    resolve(&withdrawal, true).unwrap();
    assert_error(resolve(&withdrawal, false), "a credit is permanent");
    assert_error(resolve(&deposit, false), "a credit is permanent");
    setup.run_rescan(&database, 3).unwrap();
    assert_eq!(list_invalid(), std::slice::from_ref(&sweep));
    assert_eq!(read_state(&database)["credit_reviews"]["pending_count"], 0);
    assert_eq!(list_differences(&database, &booked[1..]), []);
}

fn resolved_credit_is_not_disputed_also_if_an_earlier_release_resolved_it(database: TestDatabase) {
    let (setup, [withdrawal, sweep]) = create_transfers([(3, 1), (5, 2)]);
    setup.run_until(&database, 2).unwrap();
    open_operator(&database).resolve_transfer(get_transfer_key(&withdrawal), true).unwrap();
    setup.run_rescan(&database, 2).unwrap();
    assert_eq!(database.read_transfers("pawl_invalid_credits"), []);

    // Release 0.4.0 kept no record of the decision, and had another view.
    database.execute_sql("DELETE FROM pawl_credit_reviews");
    if !database.is_postgres() {
        database.execute_sql(
            "DROP VIEW pawl_invalid_credits; CREATE VIEW pawl_invalid_credits AS SELECT * FROM pawl_credits WHERE id < 0",
        );
    }
    edit_state(&database, |state| drop(state.as_object_mut().unwrap().remove("credit_reviews")));
    setup.list_own_addresses(&[5]);
    setup.run_rescan(&database, 2).unwrap();
    assert_eq!(database.read_transfers("pawl_invalid_credits"), [sweep]);
}

/// Owns the coins of the unregistered address 5, and fails its first two queries.
#[derive(Debug, Default)]
struct MockWallet {
    query_count: AtomicUsize,
}

impl Wallet for MockWallet {
    fn find_payments<'a>(&'a self, query: &'a WalletQuery) -> WalletAnswers<'a> {
        Box::pin(async move {
            anyhow::ensure!(self.query_count.fetch_add(1, Relaxed) >= 2, "it is not loaded");
            Ok(query.receipts.iter().map(|it| it.sender == Address([5; 32])).collect())
        })
    }
}

fn payment_of_a_wallet_is_held_and_nothing_is_credited_without_its_answer(database: TestDatabase) {
    let (setup, [old_sweep, sweep, deposit, late_sweep]) =
        create_transfers([(5, 1), (5, 2), (9, 2), (5, 7)]);
    setup.run_until(&database, 1).unwrap();
    let run_with_wallet = || {
        let wallets: Vec<Arc<dyn Wallet>> = vec![Arc::new(MockWallet::default())];
        run_with(ServiceConfig { wallets, ..setup.create_config(&database, 4) }, |_| {}).unwrap()
    };
    assert_eq!(run_with_wallet(), [deposit]);
    setup.watch_recipients(&[7]);
    assert_eq!(run_with_wallet(), []);
    assert_eq!(database.read_transfers("pawl_held_transfers"), [sweep, late_sweep]);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), [old_sweep]);
}

#[test]
fn payment_of_a_wallet_stays_held_after_a_restore_without_that_wallet() {
    let ((setup, sweeps), database) =
        (create_transfers([(5, 1); 2]), TestDatabase::create_sqlite());
    setup.run_until(&database, 1).unwrap();
    create_backup(&database, 0);
    let wallets: Vec<Arc<dyn Wallet>> = vec![Arc::new(MockWallet::default())];
    run_with(
        ServiceConfig {
            wallets,
            rescan: Some(RescanRequest::Complete),
            ..setup.create_config(&database, 2)
        },
        |_| {},
    )
    .unwrap();
    restore_backup(&database, 0);
    assert_eq!(setup.run_until(&database, 2).unwrap(), []);
    assert_eq!(database.read_transfers("pawl_held_transfers"), sweeps[1..]);
    assert_eq!(database.read_transfers("pawl_invalid_credits"), sweeps[..1]);
}
