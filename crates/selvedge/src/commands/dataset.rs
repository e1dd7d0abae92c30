//! `selvedge dataset`.

use crate::Program;
use crate::cli::{Fabric, Session, output};
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::builder::{OsStringValueParser, TypedValueParser};
use selvedge_client::{Leftovers, OnDisk, Puts};
use selvedge_dataset::{
    Address, Described, Edit, Kind, Modified, Options, Reference, Settings, Source, Version,
};
use serde_json::json;
use std::ffi::{OsStr, OsString};
use std::io::{Seek, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// How many paths a note names.
const NAMED: usize = 5;

/// A longer listing in JSON waits in a file.
const LISTING_BYTES: usize = 16 << 20;

/// Publish folders as named datasets with versions, and fetch them
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a folder the next version of a dataset, unless only times have changed, and print NAME@VERSION
    Publish {
        /// Up to 63 letters, digits and -_.
        name: String,
        /// The folder
        folder: PathBuf,
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Make the next version by changing some files of the latest, and print NAME@VERSION
    Commit {
        /// The dataset
        name: String,
        /// Add or replace the file at PATH, or merge a folder into it; may be repeated
        #[arg(long, value_name = "PATH=FROM", required_unless_present = "delete")]
        put: Vec<OsString>,
        /// Delete a file or a folder first; may be repeated
        #[arg(long, value_name = "PATH")]
        delete: Vec<OsString>,
        /// Refuse if any of these paths has changed since this version [default: the latest]
        #[arg(long, value_name = "VERSION")]
        base: Option<u64>,
        #[command(flatten)]
        terms: Terms,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Name a version, which is then never retired, and can be read as NAME@TAG
    Tag {
        /// NAME[@VERSION]
        #[arg(value_parser = address())]
        address: Reference,
        /// Like a dataset's name, but not a number
        tag: String,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Remove a tag
    Untag {
        /// NAME@TAG
        #[arg(value_parser = address())]
        address: Reference,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// List the datasets
    List {
        #[command(flatten)]
        fabric: Fabric,
    },
    /// List a dataset's kept versions
    Versions {
        /// The dataset
        name: String,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// List a folder of a version
    Ls {
        /// NAME[@VERSION][/PATH]
        #[arg(value_parser = address())]
        address: Reference,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Write a version, or a part of one, to a folder. Over an older copy it moves only what changed
    Fetch {
        /// NAME[@VERSION][/PATH]
        #[arg(value_parser = address())]
        address: Reference,
        /// The folder, or for one file its new path
        to: PathBuf,
        /// Make an exact mirror: also remove and replace what no kept version has, such as edits
        // Makes an exact mirror. Off, since a slip in the folder's name would destroy files that
        // nothing else has. Turn it on for a folder that only fetches write. See journal/decisions/disks/datasets.md.
        #[arg(long)]
        delete: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// End a version for good, which frees what no other has
    Retire {
        /// NAME@VERSION
        #[arg(value_parser = address())]
        address: Reference,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Refuse one file's bytes for good, under any name in any dataset. Other files stay whole
    Takedown {
        /// NAME[@VERSION]/PATH
        #[arg(value_parser = address())]
        address: Reference,
        /// Confirm that this can't be undone
        // Lets the takedown go ahead. Off, so that nobody bans a file by a slip. Turn it on once you
        // have checked the path. The gain is not measured. See journal/decisions/disks/datasets.md.
        #[arg(long, required = true)]
        for_good: bool,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Change who may read a dataset, or its quota
    #[command(mut_group("Changes", |group| group.required(true)))]
    Set {
        /// The dataset
        name: String,
        #[command(flatten)]
        changes: Changes,
        #[command(flatten)]
        fabric: Fabric,
    },
    /// Begin now to free what no version needs, also what cut-short publications left
    Free {
        #[command(flatten)]
        fabric: Fabric,
    },
}

/// What comes with a new version.
#[derive(clap::Args)]
struct Terms {
    /// Retire all but the newest N versions, in the same step
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    keep: Option<u64>,
    /// Make the version even if it has no file
    // Lets a dataset be empty. Off, since a bare mount point is empty too, and --keep would retire
    // the real versions for it. Turn it on where a dataset may rightly have nothing. See
    // journal/bugs/datasets/an-empty-tree-retired-everything.md.
    #[arg(long)]
    allow_empty: bool,
    /// Let --keep retire versions that have much more than this one
    // Lets a real removal through. Off, since a stray file in a bare mount point looks the same. Turn
    // it on once you have looked at the tree. See
    // journal/bugs/datasets/keep-retired-for-an-unsound-successor.md.
    #[arg(long)]
    allow_shrink: bool,
    #[command(flatten)]
    changes: Changes,
}

impl Terms {
    fn allow<T: Source>(&self, tree: T) -> impl Source + use<T> {
        tree.allow_empty(self.allow_empty).allow_shrink(self.allow_shrink)
    }
}

impl From<Terms> for Options {
    fn from(Terms { keep, changes, .. }: Terms) -> Options {
        Options { keep, settings: changes.into() }
    }
}

#[derive(clap::Args)]
pub(super) struct Changes {
    /// Let anyone read all its versions over HTTP and S3, from now on
    // Serves readers that have no token. Off, so that nothing is shown by a slip. Turn it on for
    // open data. The gain is not measured. See journal/decisions/disks/datasets.md.
    #[arg(long, conflicts_with = "private")]
    public: bool,
    /// Undo --public
    #[arg(long)]
    private: bool,
    /// The most that its versions may use together, such as 500GB, from now on; 0 for no limit
    #[arg(long, value_name = "SIZE")]
    quota: Option<ByteSize>,
}

impl From<Changes> for Settings {
    fn from(Changes { public, private, quota }: Changes) -> Settings {
        Settings { is_public: (public || private).then_some(public), quota: quota.map(|it| it.0) }
    }
}

fn address() -> impl TypedValueParser<Value = Reference> {
    OsStringValueParser::new().try_map(|text| Reference::parse(text.as_encoded_bytes()))
}

pub fn run(Args { action }: Args, _: &Program) -> Result<ExitCode> {
    match action {
        Action::Publish { name, folder, terms, fabric } => {
            fabric.run(async |session| publish(session, &name, &folder, terms).await)
        }
        Action::Commit { name, put, delete, base, terms, fabric } => {
            let (puts, options) = (terms.allow(puts(&put)?), terms.into());
            let edit = Edit {
                delete: delete.into_iter().map(OsString::into_vec).collect(),
                base,
                ..Edit::default()
            };
            fabric.run(async |session| {
                print_version(
                    session,
                    &name,
                    &session.client.datasets().edit(&name, puts, edit, options).await?,
                )
            })
        }
        Action::Tag { address, tag, fabric } => at(fabric, address, async |session, address| {
            let (datasets, name) = (session.client.datasets(), &address.name);
            ensure!(address.path.is_empty(), "name one whole version, such as {name}@1");
            let number = datasets.resolve(name, address.version).await?.version.number;
            datasets.tag(name, number, &tag).await?;
            let report = json!({ "name": name, "tag": tag, "version": number });
            session.output.print(&report, || format!("{name}@{tag} is {name}@{number}"))
        }),
        Action::Untag { address, fabric } => {
            let (name, tag) = address.as_tag().context("name one tag, such as obs@paper-2027")?;
            at(fabric, address.clone(), async |session, address| {
                session.client.datasets().untag(name, tag).await?;
                session
                    .output
                    .print(&json!({ "name": name, "tag": tag }), || format!("{address}: untagged"))
            })
        }
        Action::List { fabric } => fabric.run(list),
        Action::Versions { name, fabric } => fabric.run(async |it| versions(it, &name).await),
        Action::Ls { address, fabric } => at(fabric, address, ls),
        Action::Fetch { address, to, delete, fabric } => {
            let leftovers = if delete { Leftovers::RemoveAll } else { Leftovers::RemovePublished };
            at(fabric, address, async |session, address| {
                fetch(session, address, &to, leftovers).await
            })
        }
        Action::Retire { address, fabric } => at(fabric, address, async |session, address| {
            let number = address.version.filter(|_| address.path.is_empty());
            let name = &address.name;
            let number =
                number.with_context(|| format!("name one whole version, such as {name}@1"))?;
            session.client.datasets().retire(name, number).await?;
            let report = json!({ "name": name, "retired": number });
            session.print_closed(report, || format!("{address}: retired"))
        }),
        Action::Takedown { address, fabric, .. } => at(fabric, address, take_down),
        Action::Set { name, changes, fabric } => fabric.run(async |session| {
            let closes = changes.private;
            let dataset = session.client.datasets().set_and_describe(&name, changes.into()).await?;
            let report = dataset.map_or(json!({ "name": name }), |it| json!(Described(&it)));
            match closes {
                true => session.print_closed(report, String::new),
                false => session.output.print(&report, String::new),
            }
        }),
        Action::Free { fabric } => fabric.run(async |session| {
            session.client.datasets().free().await?;
            session.output.print(&json!({}), || "freeing has begun; `space` shows it".into())
        }),
    }
}

/// Runs a command on the version that a tag names now.
fn at(
    fabric: Fabric,
    reference: Reference,
    command: impl AsyncFnOnce(&Session, &Address) -> Result<()>,
) -> Result<ExitCode> {
    fabric.run(async |session| {
        command(session, &session.client.datasets().locate(reference).await?).await
    })
}

/// A path in a dataset may have `=` in it, as partitions' names do, and so may one on disk. Among
/// several, the first counts after which a path begins with `/`, `./` or `../`.
fn puts(given: &[OsString]) -> Result<Puts> {
    let mut puts = Puts::default();
    for put in given {
        let bytes = put.as_bytes();
        let signs = (0..bytes.len()).filter(|&at| bytes[at] == b'=');
        let ways = Vec::from_iter(
            signs.map(|at| (&bytes[..at], Path::new(OsStr::from_bytes(&bytes[at + 1..])))),
        );
        let is_clear = |from: &Path| ["/", ".", ".."].iter().any(|it| from.starts_with(it));
        let way = ways.iter().find(|it| ways.len() == 1 || is_clear(it.1));
        let (path, from) = way.with_context(|| match ways.is_empty() {
            true => format!("--put takes PATH=FROM, and {put:?} has no ="),
            false => format!("{put:?} has several =, so begin its FROM with ./ or /"),
        })?;
        puts.add(path, from)?;
    }
    Ok(puts)
}

async fn publish(session: &Session, name: &str, folder: &Path, terms: Terms) -> Result<()> {
    let bar = output::progress(None);
    let shown = bar.clone();
    let progress = move |bytes| shown.set_position(bytes);
    let source = terms.allow(OnDisk::open(folder, progress)?);
    let version = session.client.datasets().publish(name, source, terms.into()).await;
    bar.finish_and_clear();
    print_version(session, name, &version?)
}

async fn take_down(session: &Session, address: &Address) -> Result<()> {
    let file = match session.client.datasets().open(address).await?.1.kind {
        Kind::File(file) if file.bytes() > 0 => file,
        _ => anyhow::bail!("{address} is not a file with any bytes"),
    };
    session.client.take_down(file.ban()).await?;
    session.print_closed(json!({ "hash": file.hash() }), || format!("{address}: taken down"))
}

fn print_version(session: &Session, name: &str, version: &Version) -> Result<()> {
    let mut report = json!(Described(version));
    report["name"] = name.into();
    session.output.print(&report, || format!("{name}@{}", version.number))
}

fn columns(version: &Version) -> [String; 3] {
    let (totals, published) = (version.root.totals, Modified::from_ms(version.published_ms));
    [published.to_string(), totals.files.to_string(), output::bytes(totals.bytes)]
}

async fn list(session: &Session) -> Result<()> {
    let (all, away) = session.client.datasets().list_present(|_| true).await?;
    let rows = all.iter().map(|it| {
        let [published, files, size] = columns(&it.version);
        let used = match it.quota {
            0 => output::bytes(it.used),
            quota => format!("{} of {}", output::bytes(it.used), output::bytes(quota)),
        };
        let closed = if it.is_suspended { "suspended" } else { "private" };
        let access = if it.is_public { "public" } else { closed }.into();
        let (latest, kept) = (it.version.number.to_string(), it.versions.to_string());
        [it.name.clone(), latest, published, files, size, kept, used, access]
    });
    let header = ["NAME", "LATEST", "PUBLISHED", "FILES", "SIZE", "KEPT", "USED", "ACCESS"];
    let report = json!({ "datasets": Vec::from_iter(all.iter().map(Described)) });
    // With --json a failure is the one object, and no program takes a part for the whole.
    if away.is_empty() || !session.output.json {
        session.output.print(&report, || output::table(&header, rows))?;
    }
    away.first().map_or(Ok(()), |first| {
        Err(Session::failed(format!(
            "the list may be incomplete: dataset-catalog/{first} gave none"
        )))
    })
}

async fn versions(session: &Session, name: &str) -> Result<()> {
    let datasets = session.client.datasets();
    let (all, tags) = (datasets.versions(name).await?, datasets.tags(name).await?);
    let tags_of = |number| Vec::from_iter(tags.iter().filter(|it| it.1 == number).map(|it| &*it.0));
    let rows = all.iter().map(|it| {
        let [published, files, size] = columns(it);
        let by = it.publisher.map_or("-".into(), |it| it.name().into());
        [
            format!("{name}@{}", it.number),
            published,
            by,
            files,
            size,
            it.counted().map_or("not counted yet".into(), output::bytes),
            tags_of(it.number).join(" "),
        ]
    });
    let (versions, tags) = (
        Vec::from_iter(all.iter().map(Described)),
        std::collections::BTreeMap::from_iter(tags.clone()),
    );
    let report = json!({ "name": name, "versions": versions, "tags": tags });
    let header = ["VERSION", "PUBLISHED", "BY", "FILES", "SIZE", "ADDED", "TAGS"];
    session.output.print(&report, || output::table(&header, rows))
}

/// JSON waits for its end, since an error takes its place.
async fn ls(session: &Session, address: &Address) -> Result<()> {
    if !session.output.json {
        return list_names(session, address, std::io::stdout()).await;
    }
    let mut whole = tempfile::spooled_tempfile(LISTING_BYTES);
    list_names(session, address, &mut whole).await?;
    whole.rewind()?;
    Ok(std::io::copy(&mut whole, &mut std::io::stdout()).map(drop)?)
}

/// Writes as it reads, since a folder may have millions of names.
async fn list_names(session: &Session, address: &Address, out: impl Write) -> Result<()> {
    let (datasets, is_json) = (session.client.datasets(), session.output.json);
    let (version, entry) = datasets.open(address).await?;
    let (mut listing, mut only) = match entry.kind {
        Kind::Folder(node) => (Some(datasets.entries(node)), None),
        _ => (None, Some(entry)),
    };
    let (mut out, mut comma) = (std::io::BufWriter::new(out), "");
    if is_json {
        write!(out, r#"{{"name":"{}","version":{},"entries":["#, address.name, version.number)?;
    }
    while let Some(entry) = match &mut listing {
        Some(listing) => listing.next().await?,
        None => only.take(),
    } {
        if is_json {
            let comma = std::mem::replace(&mut comma, ",");
            write!(out, "{comma}{}", serde_json::to_string(&Described(&entry))?)?;
            continue;
        }
        let name = match &entry.kind {
            Kind::Link(target) => [&entry.name[..], b" -> ", target].concat(),
            _ => entry.key(),
        };
        let name = String::from_utf8_lossy(&name).replace(char::is_control, "\u{fffd}");
        writeln!(
            out,
            "{:>10}  {}  {name}",
            output::bytes(entry.kind.totals().bytes),
            entry.modified
        )?;
    }
    write!(out, "{}", if is_json { "]}\n" } else { "" })?;
    Ok(out.flush()?)
}

async fn fetch(
    session: &Session,
    address: &Address,
    to: &Path,
    leftovers: Leftovers,
) -> Result<()> {
    let bar = output::progress(Some(0));
    let progress = |bytes, total| {
        if bar.length() != Some(total) {
            bar.set_length(total);
        }
        bar.inc(bytes);
    };
    let fetched = session.client.fetch(address, to, leftovers, progress).await;
    bar.finish_and_clear();
    let fetched = fetched?;
    if !fetched.left.is_empty() {
        let left = output::printable(&some_of(&fetched.left));
        eprintln!("note: the version lacks {left}; --delete removes that");
    }
    if let Some(shelf) = &fetched.replaced {
        let shelf = output::printable(&shelf.to_string_lossy());
        eprintln!(
            "note: {shelf} has old files that may be yours, or that a program may still write to; remove it once you are sure, or give --delete"
        );
    }
    if !fetched.taken_down.is_empty() {
        let files = some_of(&fetched.taken_down);
        return Err(Session::failed(format!("all was fetched but what is taken down: {files}")));
    }
    print_version(session, &address.name, &fetched.version)
}

fn some_of(paths: &[PathBuf]) -> String {
    let named = Vec::from_iter(paths.iter().take(NAMED).map(|it| it.to_string_lossy())).join(", ");
    match paths.len().saturating_sub(NAMED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
