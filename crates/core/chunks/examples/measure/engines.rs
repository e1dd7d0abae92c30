//! The stores that are compared. The embedded engines get plain files, which is their best case.

use crate::folder::Folder;
use anyhow::Result;
use redb::{ReadableDatabase, ReadableTable};
use selvedge_types::{Bytes, Hash};
use std::path::Path;

const TABLE: redb::TableDefinition<[u8; 32], &[u8]> = redb::TableDefinition::new("chunks");

/// What an ordinary peer could spare.
const CACHE_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Kind {
    Segments,
    Redb,
    Fjall,
}

pub enum Engine {
    Segments(Box<Folder>),
    Redb(redb::Database),
    Fjall(fjall::Database, fjall::Keyspace),
}

impl Engine {
    pub fn open(kind: Kind, path: &Path, slots: u32) -> Result<Engine> {
        std::fs::create_dir_all(path)?;
        Ok(match kind {
            Kind::Segments => Engine::Segments(Folder::open(path, slots)?.into()),
            Kind::Redb => Engine::Redb(
                redb::Builder::new().set_cache_size(CACHE_BYTES).create(path.join("chunks"))?,
            ),
            Kind::Fjall => {
                let database =
                    fjall::Database::builder(path).cache_size(CACHE_BYTES as u64).open()?;
                let separate = Some(fjall::KvSeparationOptions::default());
                let options =
                    || fjall::KeyspaceCreateOptions::default().with_kv_separation(separate);
                let keyspace = database.keyspace("chunks", options)?;
                Engine::Fjall(database, keyspace)
            }
        })
    }

    pub fn put(&mut self, chunks: Vec<(Hash, Bytes)>) -> Result<()> {
        match self {
            Engine::Segments(folder) => folder.put(chunks)?,
            Engine::Redb(database) => {
                let transaction = database.begin_write()?;
                let mut table = transaction.open_table(TABLE)?;
                for (name, body) in chunks {
                    table.insert(name.0, &body[..])?;
                }
                drop(table);
                transaction.commit()?;
            }
            Engine::Fjall(database, keyspace) => {
                let mut batch = database.batch().durability(Some(fjall::PersistMode::SyncData));
                chunks.iter().for_each(|(name, body)| batch.insert(keyspace, name.0, &body[..]));
                batch.commit()?;
            }
        }
        Ok(())
    }

    /// The length of what was read. No engine is made to copy it.
    pub fn read(&mut self, name: Hash) -> Result<Option<usize>> {
        Ok(match self {
            Engine::Segments(folder) => folder.read(name).map(|body| body.len()),
            Engine::Redb(database) => {
                let table = database.begin_read()?.open_table(TABLE)?;
                table.get(name.0)?.map(|body| body.value().len())
            }
            Engine::Fjall(_, keyspace) => keyspace.get(name.0)?.map(|body| body.len()),
        })
    }
}
