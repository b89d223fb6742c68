//! A file of a host's output, which is either `NAME` or, compressed, `NAME.gz`.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};

use crate::files::create_file;

pub enum OutputFile {
    Plain(BufWriter<File>),
    Compressed(Box<BufWriter<GzEncoder<BufWriter<File>>>>),
}

fn list_paths(directory: &Path, name: &str) -> [PathBuf; 2] {
    [directory.join(name), directory.join(name).with_added_extension("gz")]
}

/// Returns the path of the form that exists.
pub fn find_output_file(directory: &Path, name: &str) -> Option<PathBuf> {
    list_paths(directory, name).into_iter().find(|path| path.exists())
}

pub fn remove_output_file(directory: &Path, name: &str) -> Result<()> {
    while let Some(path) = find_output_file(directory, name) {
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// Returns the uncompressed content.
pub fn open_output_file(directory: &Path, name: &str) -> Result<Box<dyn BufRead>> {
    let path = find_output_file(directory, name).unwrap_or_else(|| directory.join(name));
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(match path.ends_with(name) {
        true => Box::new(BufReader::new(file)),
        false => Box::new(BufReader::new(GzDecoder::new(file))),
    })
}

impl OutputFile {
    /// Replaces both forms.
    pub fn create(directory: &Path, name: &str, is_compressed: bool) -> Result<Self> {
        remove_output_file(directory, name)?;
        let file = create_file(&list_paths(directory, name)[usize::from(is_compressed)])?;
        Ok(match is_compressed {
            true => {
                Self::Compressed(BufWriter::new(GzEncoder::new(file, Compression::best())).into())
            }
            false => Self::Plain(file),
        })
    }

    /// Returns the size of the file.
    pub fn finish(self, is_durable: bool) -> Result<u64> {
        let writer = match self {
            Self::Plain(writer) => writer,
            Self::Compressed(encoder) => encoder.into_inner()?.finish()?,
        };
        let file = writer.into_inner()?;
        if is_durable {
            file.sync_all()?;
        }
        Ok(file.metadata()?.len())
    }

    fn get_writer(&mut self) -> &mut dyn Write {
        match self {
            Self::Plain(writer) => writer,
            Self::Compressed(encoder) => encoder,
        }
    }
}

impl Write for OutputFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.get_writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.get_writer().flush()
    }
}
