//! The desk's everyday commits. Large tenants make more of them, and most touch a conversation that is on somebody's screen.

use anyhow::Result;
use kestrel::model::profile::SECOND;
use kestrel::{now, sleep_until};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use super::Tenant;

pub const COMMITS_PER_SECOND: u32 = 300;

/// The same seed gives the same commits, but for their times.
pub async fn write(postgres: &Client, tenants: &[Tenant], commits: u32, seed: u64) -> Result<()> {
    let (mut random, began) = (StdRng::seed_from_u64(seed), now());
    for done in 0..commits {
        sleep_until(began + i64::from(done) * SECOND / i64::from(COMMITS_PER_SECOND)).await;
        let tenant = tenants.choose_weighted(&mut random, |tenant| tenant.agents)?;
        postgres.batch_execute(&commit(tenant, &mut random)).await?;
    }
    Ok(())
}

fn commit(tenant: &Tenant, random: &mut StdRng) -> String {
    let among = if random.random_bool(0.6) { 60 } else { tenant.active() };
    let mut any = |count| tenant.base() + random.random_range(0..count);
    let (id, agent, inbox) = (any(among), any(tenant.agents), any(tenant.inboxes));
    let (contact, tag, tenant) = (any(tenant.contacts()), any(12), tenant.id);
    let touch =
        |more: &str| format!("UPDATE conversations SET updated_at = {}{more} WHERE id = {id};", now());
    let message = |is_draft| {
        format!("INSERT INTO messages VALUES (DEFAULT, {id}, {agent}, {is_draft}, repeat('A reply. ', 10));")
    };
    match random.random_range(0..100) {
        0..40 => message(false) + &touch(", status = 'open'"),
        40..45 => message(true),
        45..55 => touch(&format!(", assignee_id = {agent}")),
        55..65 => touch(", status = 'closed'"),
        65..70 => touch(", status = 'snoozed', priority = 3"),
        70..73 => touch(&format!(", inbox_id = {inbox}")),
        73..80 => format!("UPDATE conversations SET priority = (priority + 1) % 4 WHERE id = {id}"),
        80..86 => {
            format!("UPDATE contacts SET name = word(id, {}) || ' Lee' WHERE id = {contact}", tag % 100)
        }
        86..90 => format!("INSERT INTO taggings VALUES ({id}, {tag}, {tenant}) ON CONFLICT DO NOTHING"),
        90..92 => format!("DELETE FROM taggings WHERE conversation_id = {id}"),
        92..97 => format!("INSERT INTO mentions VALUES (DEFAULT, {agent}, {id}, false)"),
        _ => format!("UPDATE mentions SET is_read = true WHERE agent_id = {agent} AND NOT is_read"),
    }
}
