//! The one rule for reading a text file that a person may have saved.
//!
//! It is UTF-8. Byte-order marks and the kind of line end make no difference, and another encoding is
//! refused in words that say so.

use std::io::{self, ErrorKind};
use std::path::Path;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// A file's text, exactly as it is written. It may be a secret, so it has no `Debug`.
pub struct TextFile(pub String);

impl TextFile {
    /// What an editor shows of the file.
    pub fn read(path: &Path) -> io::Result<String> {
        TextFile::read_exact(path)?.shown()
    }

    /// The same, for a format such as PEM, whose comments may be in any encoding, and which may end in a NUL.
    pub fn read_lossy(path: &Path) -> io::Result<String> {
        let TextFile(text) = TextFile::decode(&std::fs::read(path)?);
        TextFile(text.trim_end_matches('\0').into()).shown()
    }

    pub fn read_exact(path: &Path) -> io::Result<TextFile> {
        let bytes = std::fs::read(path)?;
        let file = TextFile::decode(&bytes);
        if file.0.as_bytes() == bytes {
            return Ok(file);
        }
        let shown = file.shown()?;
        let valid = shown.lines().take_while(|it| !it.contains(char::REPLACEMENT_CHARACTER));
        Err(invalid(format!("line {} is not UTF-8; save the file as UTF-8", valid.count() + 1)))
    }

    /// What a person would type, who saw the file in an editor.
    pub fn password(&self) -> io::Result<String> {
        match self.shown()?.trim() {
            "" => Err(invalid("it is empty; put a password in it".into())),
            password => Ok(password.into()),
        }
    }

    fn decode(bytes: &[u8]) -> TextFile {
        TextFile(String::from_utf8_lossy(bytes).into_owned())
    }

    /// Files that were joined may have a mark at the start of any line.
    fn shown(&self) -> io::Result<String> {
        if self.0.contains('\0') {
            let why = "it has NUL bytes, as UTF-16 and binary files do; save it as UTF-8 text";
            return Err(invalid(why.into()));
        }
        let text = self.0.replace("\r\n", "\n").replace('\r', "\n");
        Ok(text.split_inclusive('\n').map(|it| it.trim_start_matches(BYTE_ORDER_MARK)).collect())
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

#[cfg(test)]
mod tests {
    use tempfile::{NamedTempFile, TempPath};

    use super::*;

    fn saved(bytes: impl AsRef<[u8]>) -> TempPath {
        let path = NamedTempFile::new().unwrap().into_temp_path();
        std::fs::write(&path, bytes).unwrap();
        path
    }

    #[test]
    fn marks_and_line_ends_make_no_difference() {
        for text in ["é\nb\n", "é\r\nb\r\n", "é\rb\r", "\u{feff}é\r\n\u{feff}b\n"] {
            assert_eq!(TextFile::read(&saved(text)).unwrap(), "é\nb\n");
            assert_eq!(TextFile::read_lossy(&saved(text)).unwrap(), "é\nb\n");
            assert_eq!(TextFile::read_exact(&saved(text)).unwrap().0, text);
        }
    }

    #[test]
    fn utf_16_is_named_with_or_without_its_mark() {
        for text in ["new\r\n", "\u{feff}new\r\n"] {
            for order in [u16::to_le_bytes, u16::to_be_bytes] {
                let path = saved(text.encode_utf16().flat_map(order).collect::<Vec<_>>());
                for read in [TextFile::read, TextFile::read_lossy] {
                    assert!(read(&path).unwrap_err().to_string().contains("UTF-16"));
                }
            }
        }
    }

    #[test]
    fn a_pem_file_may_end_in_a_nul() {
        assert_eq!(TextFile::read_lossy(&saved("a\n\0")).unwrap(), "a\n");
    }

    #[test]
    fn a_line_in_another_encoding_is_named() {
        let path = saved(b"a\r# caf\xe9\rb\r");
        assert!(TextFile::read(&path).unwrap_err().to_string().starts_with("line 2 is not UTF-8"));
        assert!(TextFile::read_lossy(&path).unwrap().ends_with("\nb\n"));
    }
}
