//! Temporary storage for what does not fit in memory: runs of items, in one file that is deleted when it is closed.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

const BUFFER_BYTES: usize = 64 << 10;

pub type Items<T> = Box<dyn Iterator<Item = io::Result<T>> + Send>;

#[derive(Default)]
pub struct Spill {
    file: Option<Arc<File>>,
    /// Where each run starts, and how many items it has.
    runs: Vec<(u64, usize)>,
}

impl Spill {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn write_run<T: Serialize>(&mut self, directory: &Path, items: &[T]) -> io::Result<()> {
        let mut file: &File = match &mut self.file {
            Some(file) => file,
            none => {
                std::fs::create_dir_all(directory)?;
                none.insert(Arc::new(tempfile::tempfile_in(directory)?))
            }
        };
        self.runs.push((file.stream_position()?, items.len()));
        let mut writer = BufWriter::with_capacity(BUFFER_BYTES, file);
        let mut encoded = Vec::new();
        for item in items {
            encoded.clear();
            encoded = postcard::to_extend(item, encoded).map_err(io::Error::other)?;
            writer.write_all(&encoded.len().to_le_bytes())?;
            writer.write_all(&encoded)?;
        }
        writer.flush()
    }

    /// The runs, in the order that they were written.
    pub fn into_runs<T: DeserializeOwned>(self) -> impl Iterator<Item = Items<T>> {
        self.runs.into_iter().filter_map(move |(offset, count)| {
            let section = Section { file: self.file.clone()?, offset };
            let mut reader = BufReader::with_capacity(BUFFER_BYTES, section);
            let mut encoded = Vec::new();
            let read = move |_| {
                let mut length = [0; size_of::<usize>()];
                reader.read_exact(&mut length)?;
                encoded.resize(usize::from_le_bytes(length), 0);
                reader.read_exact(&mut encoded)?;
                postcard::from_bytes(&encoded).map_err(io::Error::other)
            };
            Some(Box::new((0..count).map(read)) as Items<T>)
        })
    }
}

/// Reads a shared file from an offset of its own.
struct Section {
    file: Arc<File>,
    offset: u64,
}

impl Read for Section {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.file.read_at(buffer, self.offset)?;
        self.offset += read as u64;
        Ok(read)
    }
}
