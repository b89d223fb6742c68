//! Reads the JSON files that users supply.

use std::{
    fs::File,
    io::{self, BufReader, Read},
    path::Path,
};

use anyhow::{Context, Result, anyhow, ensure};
use encoding_rs_io::DecodeReaderBytes;
use pawl_bitcoin::BitcoinGenesis;
use pawl_chain::Genesis;
use serde::de::{DeserializeOwned, IgnoredAny};

/// Upper bound on a config, keystore, password, registration, account or guard export file.
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Opens a file in UTF-8, or in the encoding that its byte order mark names.
fn open_text_file(path: &Path) -> io::Result<BufReader<impl Read + use<>>> {
    Ok(BufReader::new(DecodeReaderBytes::new(File::open(path)?)))
}

/// Reads a text file of at most [`MAX_FILE_BYTES`].
pub(crate) fn read_text_file(path: &Path) -> io::Result<String> {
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

/// Parses a genesis of any size, without holding its text in memory.
pub fn read_genesis_file(path: &Path) -> Result<Genesis> {
    parse_json(path, open_text_file(path)).map_err(|error| match is_bitcoin_genesis_file(path) {
        Ok(true) => anyhow!(
            "{} is for a Bitcoin-family chain, whose node needs the section work_chain",
            path.display()
        ),
        _ => error,
    })
}

pub fn read_bitcoin_genesis_file(path: &Path) -> Result<BitcoinGenesis> {
    ensure!(
        is_bitcoin_genesis_file(path)?,
        "{} is for the built-in chain, whose node has no section work_chain",
        path.display()
    );
    parse_json(path, open_text_file(path))
}

pub fn is_bitcoin_genesis_file(path: &Path) -> Result<bool> {
    #[derive(serde::Deserialize)]
    struct Genesis {
        work_chain: Option<IgnoredAny>,
    }
    Ok(parse_json::<Genesis>(path, open_text_file(path))?.work_chain.is_some())
}

fn parse_json<T: DeserializeOwned>(path: &Path, reader: io::Result<impl Read>) -> Result<T> {
    let parse = || {
        let mut deserializer = serde_json::Deserializer::from_reader(reader?);
        let value = serde_path_to_error::deserialize(&mut deserializer)?;
        deserializer.end()?;
        anyhow::Ok(value)
    };
    parse().with_context(|| format!("cannot read {}", path.display()))
}
