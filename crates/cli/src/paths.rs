//! The check that every argument which takes a path or a URL gets, in every subcommand.

use std::any::TypeId;
use std::ffi::OsStr;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::error::ErrorKind;
use clap::{Arg, Command, Error};
use tidemark_archive::Url;
use tidemark_node::require_local_path;

pub fn check_places(command: Command) -> Command {
    let local_path = PathBufValueParser::new().try_map(|it| require_local_path(&it).map(|()| it));
    let check = |arg: Arg| match arg.get_value_parser().type_id() {
        id if id == TypeId::of::<PathBuf>() => arg.value_parser(local_path.clone()),
        id if id == TypeId::of::<Url>() => arg.value_parser(UrlParser),
        _ => arg,
    };
    command.mut_args(check).mut_subcommands(check_places)
}

/// Unlike the usual one it does not quote what it refuses, which may hold credentials.
#[derive(Clone)]
struct UrlParser;

impl TypedValueParser for UrlParser {
    type Value = Url;

    fn parse_ref(&self, _: &Command, _: Option<&Arg>, value: &OsStr) -> Result<Url, Error> {
        let parsed = value.to_str().ok_or("it is not UTF-8").and_then(str::parse);
        let checked = parsed.map_err(str::to_owned).and_then(|url| match &url {
            Url::Directory(path) => {
                require_local_path(path).map(|()| url.clone()).map_err(|it| it.to_string())
            }
            Url::S3 { .. } => Ok(url),
        });
        checked.map_err(|why| Error::raw(ErrorKind::InvalidValue, format!("invalid URL: {why}\n")))
    }
}
