//! Reads the text files that users supply: saved or piped, in UTF-8 or in UTF-16 with a byte order mark.

use std::{
    env,
    fs::{self, File},
    io::{self, BufReader, Cursor, Read},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    path::{self, Path, PathBuf},
    sync::Arc,
};

use encoding_rs_io::DecodeReaderBytes;

const STANDARD_INPUT_PATH: &str = "/dev/stdin";

/// Converts a file with a byte order mark to UTF-8, and passes any other unchanged.
pub type TextReader = BufReader<Box<dyn Read + Send>>;

/// Replaces `-` by standard input, and a `~` that no shell has expanded by the home directory.
pub fn expand_path(path: &Path) -> PathBuf {
    match (path.strip_prefix("~"), env::home_dir()) {
        _ if path == Path::new("-") => STANDARD_INPUT_PATH.into(),
        (Ok(rest), Some(home_directory)) if !path.exists() => home_directory.join(rest),
        _ => path.into(),
    }
}

/// Returns the directory against which the paths inside the file at `path` are resolved. For a file
/// that is passed as a descriptor, that is the working directory.
pub fn get_base_directory(path: &Path) -> io::Result<PathBuf> {
    let path = path::absolute(expand_path(path))?;
    let is_descriptor =
        [STANDARD_INPUT_PATH, "/dev/fd", "/proc"].iter().any(|prefix| path.starts_with(prefix));
    path.parent().filter(|_| !is_descriptor).map_or_else(env::current_dir, |it| Ok(it.into()))
}

/// Returns whether the file at `path` can be read only once.
pub fn is_pipe(path: &Path) -> bool {
    let file_type = fs::metadata(expand_path(path)).map(|metadata| metadata.file_type());
    file_type.is_ok_and(|it| it.is_fifo() || it.is_socket())
}

fn open_file(path: &Path) -> io::Result<File> {
    let path = expand_path(path);
    // A parent process may pass a socket, which cannot be opened by its path.
    match path == Path::new(STANDARD_INPUT_PATH) && is_pipe(&path) {
        true => Ok(io::stdin().as_fd().try_clone_to_owned()?.into()),
        false => File::open(path),
    }
}

fn decode_text(reader: impl Read + Send + 'static) -> TextReader {
    BufReader::new(Box::new(DecodeReaderBytes::new(reader)))
}

/// Opens the file at `path`, which [`expand_path`] applies to, for one pass.
pub fn open_text_file(path: &Path) -> io::Result<TextReader> {
    open_file(path).map(decode_text)
}

/// A file that is read in several passes. The content of a pipe is held in memory.
pub struct TextFile {
    path: PathBuf,
    piped_bytes: Option<Arc<[u8]>>,
}

impl TextFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let read_pipe = || {
            let mut bytes = Vec::new();
            open_file(path)?.read_to_end(&mut bytes).map(|_| bytes.into())
        };
        Ok(Self { path: path.into(), piped_bytes: is_pipe(path).then(read_pipe).transpose()? })
    }

    pub fn create_reader(&self) -> io::Result<TextReader> {
        match &self.piped_bytes {
            Some(bytes) => Ok(decode_text(Cursor::new(bytes.clone()))),
            None => open_text_file(&self.path),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::fd::AsRawFd};

    use super::*;

    #[test]
    fn pipe_gives_the_same_text_in_each_pass() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"\xff\xfet\0e\0x\0t\0").unwrap();
        drop(writer);
        let path = PathBuf::from(format!("/dev/fd/{}", reader.as_raw_fd()));
        let file = TextFile::open(&path).unwrap();
        for _ in 0..2 {
            assert_eq!(file.create_reader().and_then(io::read_to_string).unwrap(), "text");
        }
        assert_eq!(get_base_directory(&path).unwrap(), env::current_dir().unwrap());
    }
}
