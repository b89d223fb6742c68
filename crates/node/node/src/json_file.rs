//! Reads the JSON files that users supply.

use std::{
    io::{self, BufRead, Read},
    path::Path,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pawl_bitcoin::BitcoinGenesis;
use pawl_chain::Genesis;
use pawl_text_file::{TextFile, open_text_file};
use serde::de::{DeserializeOwned, IgnoredAny};

/// Upper bound on a config, keystore, password, registration, account or guard export file.
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Reads a text file of at most [`MAX_FILE_BYTES`].
pub fn read_text_file(path: &Path) -> io::Result<String> {
    let text = io::read_to_string(open_text_file(path)?.take(MAX_FILE_BYTES + 1))?;
    if text.len() as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("the file exceeds {MAX_FILE_BYTES} bytes")));
    }
    Ok(text)
}

/// Parses a file of at most 1 MiB. An error names the file and the field.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_json(path, read_text_file(path).map(io::Cursor::new))
}

/// The genesis of either kind of work chain.
pub enum AnyGenesis {
    Builtin(Box<Genesis>),
    Bitcoin(Box<BitcoinGenesis>),
}

/// Parses a genesis of any size, without holding the text of a regular file in memory.
pub fn read_any_genesis_file(path: &Path) -> Result<AnyGenesis> {
    #[derive(serde::Deserialize)]
    struct Kind {
        work_chain: Option<IgnoredAny>,
    }
    let file = TextFile::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_json(path, file.create_reader()).map(AnyGenesis::Builtin).or_else(
        |error| match parse_json(path, file.create_reader()) {
            Ok(Kind { work_chain: Some(_) }) => {
                parse_json(path, file.create_reader()).map(AnyGenesis::Bitcoin)
            }
            _ => Err(error),
        },
    )
}

pub fn read_genesis_file(path: &Path) -> Result<Genesis> {
    match read_any_genesis_file(path)? {
        AnyGenesis::Builtin(genesis) => Ok(*genesis),
        AnyGenesis::Bitcoin(_) => bail!(
            "{} is for a Bitcoin-family chain, whose node needs the section work_chain",
            path.display()
        ),
    }
}

pub(crate) fn read_bitcoin_genesis_file(path: &Path) -> Result<BitcoinGenesis> {
    match read_any_genesis_file(path)? {
        AnyGenesis::Bitcoin(genesis) => Ok(*genesis),
        AnyGenesis::Builtin(_) => bail!(
            "{} is for the built-in chain, whose node has no section work_chain",
            path.display()
        ),
    }
}

fn parse_json<T: DeserializeOwned>(path: &Path, reader: io::Result<impl BufRead>) -> Result<T> {
    let parse = || {
        let mut reader = reader?;
        ensure!(!reader.fill_buf()?.is_empty(), "the file is empty");
        let mut deserializer = serde_json::Deserializer::from_reader(reader);
        let value =
            serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
                match error.inner().is_syntax() {
                    true => anyhow!(
                        "{error}; expected JSON in UTF-8, or in UTF-16 with a byte order mark"
                    ),
                    false => error.into(),
                }
            })?;
        deserializer.end()?;
        anyhow::Ok(value)
    };
    parse().with_context(|| format!("cannot read {}", path.display()))
}
