//! Reading and writing CSV tables.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A record file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// The operating system refused an operation.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The content is not a valid record.
    #[error("{}: {cause}", path.display())]
    Invalid {
        /// The file or directory.
        path: PathBuf,
        /// The line, the field and what is wrong with it.
        cause: String,
    },
}

impl RecordError {
    pub(super) fn for_io<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause: cause.into() }
    }
}

/// A row of a CSV file. Its field names are the header.
pub trait Table: Serialize + DeserializeOwned + Default {
    /// The name of the file in a run directory.
    const FILE_NAME: &str;
}

/// Writes a table row by row, for a runner that does not keep the rows in memory.
#[derive(Debug)]
pub struct TableWriter<T> {
    path: PathBuf,
    writer: csv::Writer<File>,
    row_type: PhantomData<fn(&T)>,
}

impl<T: Table> TableWriter<T> {
    /// Creates the table's file in `directory` and writes the header.
    pub fn create(directory: &Path) -> Result<Self, RecordError> {
        let path = directory.join(T::FILE_NAME);
        let file = create_with_header::<T>(&path).map_err(RecordError::for_io(&path))?;
        let writer =
            csv::WriterBuilder::new().has_headers(false).buffer_capacity(1 << 16).from_writer(file);
        Ok(Self { path, writer, row_type: PhantomData })
    }

    /// Appends `row`.
    pub fn append(&mut self, row: &T) -> Result<(), RecordError> {
        self.writer.serialize(row).map_err(RecordError::for_io(&self.path))
    }

    /// Writes the buffered rows to the file.
    pub fn flush(&mut self) -> Result<(), RecordError> {
        self.writer.flush().map_err(RecordError::for_io(&self.path))
    }
}

/// `csv` derives the header from the first row, but a table without rows needs its header too.
fn create_with_header<T: Table>(path: &Path) -> io::Result<File> {
    let mut text = Vec::new();
    csv::Writer::from_writer(&mut text).serialize(T::default())?;
    let mut file = File::create(path)?;
    file.write_all(text.split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default())?;
    Ok(file)
}

pub(super) fn write_table<T: Table>(directory: &Path, rows: &[T]) -> Result<(), RecordError> {
    let mut writer = TableWriter::create(directory)?;
    rows.iter().try_for_each(|row| writer.append(row))?;
    writer.flush()
}

pub(super) fn read_table<T: Table>(directory: &Path) -> Result<Vec<T>, RecordError> {
    let path = directory.join(T::FILE_NAME);
    let file = File::open(&path).map_err(RecordError::for_io(&path))?;
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::Headers).from_reader(file);
    let invalid = |cause| RecordError::Invalid { path: path.clone(), cause };
    let header = reader.byte_headers().map_err(|error| invalid(error.to_string()))?.clone();
    if header.is_empty() {
        return Err(invalid("the file is empty, without a header row".into()));
    }
    let mut record = csv::ByteRecord::new();
    let mut rows = Vec::new();
    while reader.read_byte_record(&mut record).map_err(|error| invalid(error.to_string()))? {
        // Trimming allocates, so it is limited to the rows that need it.
        if record.iter().any(|field| field.trim_ascii().len() != field.len()) {
            record.trim();
        }
        let row = record.deserialize(Some(&header));
        rows.push(row.map_err(|error| invalid(describe_row_error(&error, &header)))?);
    }
    Ok(rows)
}

/// Reads a table that a run need not have.
pub(super) fn read_optional_table<T: Table>(directory: &Path) -> Result<Vec<T>, RecordError> {
    if has_file(directory, T::FILE_NAME)? { read_table(directory) } else { Ok(Vec::new()) }
}

/// Returns whether `directory` has an entry `name`. A lack of permission is an error.
pub(super) fn has_file(directory: &Path, name: &str) -> Result<bool, RecordError> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let path = directory.join(name);
    match path.symlink_metadata() {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
        result => result.map(|_| true).map_err(RecordError::for_io(&path)),
    }
}

/// Returns whether the file at `path`, which must not be empty, ends with a complete line.
pub(super) fn has_final_newline(path: &Path) -> io::Result<bool> {
    let (mut file, mut last_byte) = (File::open(path)?, [0]);
    file.seek(SeekFrom::End(-1))?;
    file.read_exact(&mut last_byte)?;
    Ok(last_byte == *b"\n")
}

fn describe_row_error(error: &csv::Error, header: &csv::ByteRecord) -> String {
    let csv::ErrorKind::Deserialize { pos: Some(position), err } = error.kind() else {
        return error.to_string();
    };
    let (line, cause) = (position.line(), err.kind());
    match err.field().and_then(|index| header.get(index as usize)) {
        Some(field) => format!("line {line}, field {}: {cause}", String::from_utf8_lossy(field)),
        None => format!("line {line}: {cause}"),
    }
}

/// Reads a text file without its byte order mark.
pub(super) fn read_text(path: &Path) -> Result<String, RecordError> {
    let text = std::fs::read_to_string(path).map_err(RecordError::for_io(path))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
