//! The check that every argument which takes a path gets, in every subcommand.

use std::any::TypeId;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Arg, Command};
use tidemark_node::require_local_path;

pub fn refuse_urls(command: Command) -> Command {
    let local_path = PathBufValueParser::new().try_map(|it| require_local_path(&it).map(|()| it));
    let takes_path = |arg: &Arg| arg.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    command
        .mut_args(|arg| if takes_path(&arg) { arg.value_parser(local_path.clone()) } else { arg })
        .mut_subcommands(refuse_urls)
}
