//! The names of a command's options, which may be given in either case.

/// An option's name in lower case. Anything too long to be one is empty.
pub struct Word([u8; 16], usize);

impl Word {
    pub fn new(arg: &[u8]) -> Word {
        let mut word = Word([0; 16], 0);
        if let Some(letters) = word.0.get_mut(..arg.len()) {
            letters.copy_from_slice(arg);
            letters.make_ascii_lowercase();
            word.1 = arg.len();
        }
        word
    }

    pub fn get(&self) -> &[u8] {
        &self.0[..self.1]
    }
}
