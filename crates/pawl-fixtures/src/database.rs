//! Empty databases for the crediting service, and reading them as an exchange would.

use pawl_certificate::Receipt;
use tempfile::TempDir;

pub struct TestDatabase {
    /// The value of `--database`.
    pub location: String,
    directory: TempDir,
}

impl TestDatabase {
    pub fn create_sqlite() -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self { location: directory.path().join("deposits.sqlite").display().to_string(), directory }
    }

    /// Creates a schema of its own on the server that `PAWL_TEST_POSTGRES_URL` names.
    pub fn create_postgres() -> Self {
        let url =
            std::env::var("PAWL_TEST_POSTGRES_URL").expect("PAWL_TEST_POSTGRES_URL is not set");
        let directory = tempfile::tempdir().unwrap();
        let schema = directory.path().file_name().unwrap().to_string_lossy().replace('.', "pawl_");
        let separator = if url.contains('?') { '&' } else { '?' };
        let database = Self {
            location: format!("{url}{separator}options=-csearch_path%3D{schema}"),
            directory,
        };
        database.execute_sql(&format!("CREATE SCHEMA {schema}"));
        database
    }

    pub fn open_postgres(url: String) -> Self {
        Self { location: url, directory: tempfile::tempdir().unwrap() }
    }

    fn connect_postgres(&self) -> Option<postgres::Client> {
        let is_sqlite = self.location.starts_with(self.directory.path().to_str().unwrap());
        (!is_sqlite).then(|| postgres::Client::connect(&self.location, postgres::NoTls).unwrap())
    }

    pub fn is_postgres(&self) -> bool {
        self.connect_postgres().is_some()
    }

    pub fn execute_sql(&self, statements: &str) {
        match self.connect_postgres() {
            Some(mut client) => client.batch_execute(statements).unwrap(),
            None => rusqlite::Connection::open(&self.location)
                .unwrap()
                .execute_batch(statements)
                .unwrap(),
        }
    }

    /// Returns the rows of `pawl_credits` in the order of `id`.
    pub fn read_credits(&self) -> Vec<Receipt> {
        let query = "SELECT transaction_hash, sender, recipient, CAST(amount AS text), memo
                     FROM pawl_credits ORDER BY id";
        let rows: Vec<(String, String, String, String, Vec<u8>)> = match self.connect_postgres() {
            Some(mut client) => (client.query(query, &[]).unwrap().iter())
                .map(|row| (row.get(0), row.get(1), row.get(2), row.get(3), row.get(4)))
                .collect(),
            None => {
                let connection = rusqlite::Connection::open(&self.location).unwrap();
                let mut statement = connection.prepare(query).unwrap();
                statement.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
            }
        };
        (rows.into_iter())
            .map(|(hash, sender, recipient, amount, memo)| Receipt {
                transaction_hash: hash.parse().unwrap(),
                sender: sender.parse().unwrap(),
                recipient: recipient.parse().unwrap(),
                amount: amount.parse().unwrap(),
                memo: String::from_utf8(memo).unwrap(),
            })
            .collect()
    }
}

/// Defines, for each function of a [`TestDatabase`], a test on SQLite and an ignored one on PostgreSQL.
#[macro_export]
macro_rules! test_on_each_database {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            fn sqlite() {
                super::$name($crate::TestDatabase::create_sqlite());
            }

            #[test]
            #[ignore = "needs PAWL_TEST_POSTGRES_URL"]
            fn postgres() {
                super::$name($crate::TestDatabase::create_postgres());
            }
        }
    )*};
}
