//! The commands that the store can run but a worker refuses, because the rest of the server lacks
//! what they need.

use crate::{Command, CommandError, Keys};

impl Command<'_> {
    /// Checks a transaction's commands too.
    #[inline]
    pub fn check_served(self) -> Result<(), CommandError> {
        let name = self.spec().name;
        let feature = match (self.spec().keys, name) {
            (Keys::Nested, _) => return self.nested().try_for_each(Command::check_served),
            (Keys::Channel, _) | (_, "pubsub") => "pub/sub",
            _ => return Ok(()),
        };
        Err(CommandError::Unserved { name, feature })
    }
}
