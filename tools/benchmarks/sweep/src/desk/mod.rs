//! A support desk, which is unlike Kestrel: nine named shapes, tenants of very different sizes, and users on channels.

pub mod agent;
pub mod queries;
pub mod writes;

use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions};

pub const SHAPES: &str = include_str!("shapes.toml");
pub const TOKEN_KEY: &str = "the-key-that-signs-the-agents-tokens";

#[derive(Clone, Copy)]
pub struct Tenant {
    pub id: u32,
    /// Tenants of one class are measured together.
    pub class: &'static str,
    pub conversations: u32,
    pub inboxes: u32,
    pub agents: u32,
}

impl Tenant {
    pub const CLASSES: [&str; 3] = ["small", "large", "many inboxes"];

    /// The largest comes first. The others keep their proportions to it, but have at least 100 conversations.
    pub fn all(largest: u32) -> Vec<Tenant> {
        let [small, large, many] = Tenant::CLASSES;
        let kinds = [
            (1, large, largest, 8, 40),
            (1, large, largest / 5, 12, 20),
            (1, many, largest / 5, largest / 70, 12),
            (4, large, largest / 25, 4, 10),
            (20, small, largest / 250, 4, 6),
            (50, small, 100, 4, 3),
        ];
        let each = kinds.iter().flat_map(|kind| std::iter::repeat_n(kind, kind.0));
        let tenants = (1..).zip(each).map(|(id, &(_, class, conversations, inboxes, agents))| Tenant {
            id,
            class,
            conversations: conversations.max(100),
            inboxes: inboxes.max(4),
            agents,
        });
        tenants.collect()
    }

    /// The id of the first of its rows in each table.
    pub fn base(&self) -> u32 {
        self.id * 1_000_000
    }

    pub fn contacts(&self) -> u32 {
        self.conversations * 3 / 20
    }

    /// So many of its conversations are not closed, and have messages.
    pub fn active(&self) -> u32 {
        (self.conversations / 10).max(60)
    }
}

pub async fn load(tenants: &[Tenant]) -> Result<Postgres> {
    let postgres = Postgres::start_with(PostgresOptions::default().set("shared_buffers", "512MB")).await?;
    let rows = Vec::from_iter(tenants.iter().map(|it| {
        let Tenant { id, conversations, inboxes, agents, .. } = it;
        format!(
            "({id}, {}, {conversations}, {}, {}, {inboxes}, {agents})",
            it.base(),
            it.active(),
            it.contacts()
        )
    }));
    let columns = "id, base, conversations, active, contacts, inboxes, agents";
    let tenants = format!("CREATE TEMPORARY TABLE tenants ({columns}) AS VALUES {};", rows.join(", "));
    postgres.execute(&(tenants + include_str!("schema.sql"))).await?;
    Ok(postgres)
}
