//! What should hold after rows are lost, and does not.

use pawl_fixtures::*;

use crate::Setup;

fn create_database_without_last_row() -> (Setup, TestDatabase) {
    let (setup, database) =
        (Setup::new(TestChain::create_sample(2)), TestDatabase::create_sqlite());
    setup.run_until(&database, 2).unwrap();
    database.execute_sql("DELETE FROM pawl_credits WHERE id = 3");
    (setup, database)
}

#[test]
#[ignore = "the id of a missing row is lost with it"]
fn open_defect_a_rewritten_row_keeps_its_id() {
    let (setup, database) = create_database_without_last_row();
    setup.run_rescan(&database, 2).unwrap();
    assert_eq!(database.query_rows("SELECT CAST(max(id) AS text) FROM pawl_credits"), [["3"]]);
}
