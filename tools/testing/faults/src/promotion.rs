//! Promotions of a standby that is set up as `docs/postgres.md` says. The writers never pause for one that should
//! be free, and the only delay that is excused is the time for which no server accepts their writes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sv_checker::{Capture, Disturbance, Entry, now};
use sv_testbed::{Postgres, eventually, free_port};
use tokio::time::sleep;

use crate::plan::Promotion;
use crate::world::World;

impl World {
    /// Starts a standby, and waits until the engine says that its promotion would be free, if it is meant to be.
    pub async fn prepare_standby(&mut self, promotion: Promotion) -> Result<()> {
        let standby = self.postgres.standby(free_port()?, &[Capture::SLOT]).await?;
        self.standby_proxies.iter().for_each(|proxy| proxy.redirect(standby.port()));
        self.postgres.wait_for_slot_copy(&standby).await?;
        let is_free = promotion != Promotion::Behind;
        if is_free {
            self.postgres.synchronize_with(&[&standby]).await?;
        }
        let agrees = async || {
            let mut said = 0.0;
            for ingester in &self.cluster.ingest {
                said += ingester.metric("sharedview_promotion_is_free").await?;
            }
            ensure!(said == f64::from(u8::from(is_free)), "it says {said}");
            Ok(())
        };
        eventually("the engine to say whether a promotion is free", Duration::from_secs(60), agrees).await?;
        self.other_postgres = Some(standby);
        Ok(())
    }

    pub async fn begin_promotion(&mut self, promotion: Promotion) -> Result<()> {
        let from = now();
        match promotion {
            Promotion::Behind => {
                let standby = self.other_postgres.as_ref().context("no standby")?;
                return standby.alter_system("primary_conninfo", "").await;
            }
            Promotion::Planned => self.postgres.stop().await,
            Promotion::Crashed => self.postgres.crash(),
            Promotion::Frozen => self.postgres.pause(),
            Promotion::SplitBrain => keep_writing(&self.postgres).await?,
        }
        self.promote().await?;
        let what = format!("no primary in a {promotion:?} promotion at {from}");
        let outage = Disturbance { what, from, until: now(), ..Disturbance::default() };
        self.recorder.write(&Entry::Disturbance(outage));
        Ok(())
    }

    pub async fn end_promotion(&mut self, promotion: Promotion) -> Result<()> {
        if promotion == Promotion::Behind {
            let _paused = self.writers.pause().await;
            let fork = self.capture.as_ref().context("no history has begun")?.fork();
            self.finish_history().await?;
            self.capture = Some(fork);
            self.postgres.crash();
            self.promote().await?;
        }
        self.former_postgres_logs.extend(self.other_postgres.take().map(|former| former.log()));
        Ok(())
    }

    async fn promote(&mut self) -> Result<()> {
        let standby = self.other_postgres.as_mut().context("no standby")?;
        standby.promote().await?;
        std::mem::swap(&mut self.postgres, standby);
        std::mem::swap(&mut self.postgres_proxies, &mut self.standby_proxies);
        self.writers.redirect(&self.postgres.url());
        Ok(())
    }
}

/// Writes rows that the health probes follow, for as long as the server runs.
async fn keep_writing(postgres: &Postgres) -> Result<()> {
    let (source, sql) =
        (postgres.connect().await?, "UPDATE tasks SET title = md5(random()::text) WHERE id = 20");
    tokio::spawn(async move {
        while !source.is_closed() {
            let _ = source.batch_execute(sql).await;
            sleep(Duration::from_millis(5)).await;
        }
    });
    Ok(())
}
