//! The configuration file.
//!
//! Each key supplies the default value of the flag with the same name, so a setting is declared
//! and validated in one place, and a flag or an environment variable overrides the file.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::{Arg, ArgAction, Command, ValueHint};
use tollbridge_node::files::{parse_toml, read_text_file};
use toml::{Table, Value};

/// The identifier of the `--config` flag. A subcommand that has it may have a section in the file.
const CONFIG_ID: &str = "config";

/// Returns `command` with the defaults from the file that the command line names, if it names one.
pub fn apply_config_file(command: Command) -> anyhow::Result<Command> {
    // Errors, and requests for help, are reported when the caller parses the final command.
    let matches = command.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let path = matches.subcommand().and_then(|(_, matches)| matches.try_get_one(CONFIG_ID).ok()?);
    let Some(path): Option<&PathBuf> = path else {
        return Ok(command);
    };
    let table = parse_toml(path, &read_text_file(path)?)?;
    let directory = path.parent().unwrap_or(Path::new(""));
    apply_table(command, table, directory).with_context(|| path.display().to_string())
}

fn apply_table(mut command: Command, table: Table, directory: &Path) -> anyhow::Result<Command> {
    let (mut sections, mut shared) = (Table::new(), Table::new());
    let section_names: Vec<String> = (command.get_subcommands())
        .filter(|subcommand| find_argument(subcommand, CONFIG_ID).is_some())
        .map(|subcommand| subcommand.get_name().into())
        .collect();
    for (key, value) in table {
        if section_names.contains(&key) {
            sections.insert(key, value);
        } else if key == "stream" {
            shared.insert(key, value);
        } else if find_argument(&command, &key).is_some() {
            command = set_default(command, &key, value, directory).context(key)?;
        } else {
            let names = section_names.join(", ");
            bail!(
                "{key}: unknown key; expected stream, log_level, log_format or a section: {names}"
            );
        }
    }
    for name in section_names {
        let mut settings = shared.clone();
        match sections.remove(&name) {
            Some(Value::Table(section)) => settings.extend(section),
            Some(other) => bail!("{name}: expected a section, found {}", other.type_str()),
            None => {}
        }
        let mut subcommand = command.find_subcommand(&name).cloned().unwrap_or_default();
        for (key, value) in settings {
            subcommand = set_default(subcommand, &key, value, directory)
                .with_context(|| format!("{name}.{key}"))?;
        }
        command = command.mut_subcommand(name, |_| subcommand);
    }
    Ok(command)
}

fn set_default(
    command: Command,
    key: &str,
    value: Value,
    directory: &Path,
) -> anyhow::Result<Command> {
    let argument = find_argument(&command, key).filter(|_| key != CONFIG_ID).ok_or_else(|| {
        let keys = command.get_arguments().map(|argument| argument.get_id().as_str());
        let keys: Vec<_> = keys.filter(|key| *key != CONFIG_ID).collect();
        anyhow!("unknown key; expected one of {}", keys.join(", "))
    })?;
    let mut texts = match (value, argument.get_action()) {
        (Value::Array(values), ArgAction::Append) => {
            values.into_iter().map(format_value).collect::<anyhow::Result<_>>()?
        }
        (value, _) => vec![format_value(value)?],
    };
    for text in &mut texts {
        if is_path(argument, text) {
            *text = directory.join(&text).to_string_lossy().into();
        }
        validate_value(argument, text)?;
    }
    Ok(command.mut_arg(key, |argument| argument.default_values(texts).required(false)))
}

/// Returns `value` as it would be typed after its flag.
fn format_value(value: Value) -> anyhow::Result<String> {
    ensure!(!value.is_table(), "expected a value, found a section");
    Ok(match value {
        Value::String(text) => text,
        Value::Array(values) => {
            values.into_iter().map(format_value).collect::<anyhow::Result<Vec<_>>>()?.join(",")
        }
        other => other.to_string(),
    })
}

/// Returns whether `text` is a path, which is relative to the configuration file.
fn is_path(argument: &Arg, text: &str) -> bool {
    let is_keyword = crate::commands::SOURCE_KEYWORDS.contains(&text);
    match argument.get_value_hint() {
        ValueHint::AnyPath => true,
        ValueHint::FilePath => !text.contains("://") && !is_keyword,
        _ => false,
    }
}

fn validate_value(argument: &Arg, text: &str) -> anyhow::Result<()> {
    let parser = if argument.get_action().takes_values() {
        argument.get_value_parser().clone()
    } else {
        clap::value_parser!(bool)
    };
    let command = Command::new("").arg(Arg::new("value").value_parser(parser));
    match command.try_get_matches_from(["", "--", text].map(OsString::from)) {
        Ok(_) => Ok(()),
        Err(error) => {
            let expected = error.get(clap::error::ContextKind::ValidValue);
            let cause = (std::error::Error::source(&error).map(ToString::to_string))
                .or_else(|| expected.map(|values| format!("expected one of {values}")));
            bail!("invalid value {text:?}: {}", cause.unwrap_or_else(|| error.kind().to_string()))
        }
    }
}

fn find_argument<'a>(command: &'a Command, id: &str) -> Option<&'a Arg> {
    command.get_arguments().find(|argument| argument.get_id() == id)
}
