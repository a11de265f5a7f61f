//! The coordinator's connections to its workers. A run goes on without one that it loses, and is then void.

use std::net::IpAddr;

use anyhow::Result;
use futures::future::join_all;

use crate::client::records::{Outcome, Progress, Request};
use crate::control::{Drift, Peer};

pub struct Worker {
    pub host: IpAddr,
    /// It is `None` once the worker is lost.
    pub peer: Option<Peer>,
    progress: Progress,
}

#[derive(Default)]
pub struct Workers {
    pub all: Vec<Worker>,
    /// What became of each worker that was lost.
    pub lost: Vec<String>,
}

impl Workers {
    pub fn admit(&mut self, peer: Peer) -> Result<()> {
        peer.watch_host()?;
        self.all.push(Worker { host: peer.host, peer: Some(peer), progress: Progress::default() });
        Ok(())
    }

    /// Talks to every worker at once, and returns what comes of it in their order. A worker is lost if that fails.
    pub async fn each<T>(&mut self, talk: impl AsyncFn(usize, &mut Peer) -> Result<T>) -> Vec<Option<T>> {
        let talks = self.all.iter_mut().enumerate().map(async |(index, worker)| {
            let outcome = talk(index, worker.peer.as_mut()?).await;
            worker.peer.take_if(|_| outcome.is_err());
            Some(outcome.map_err(|error| format!("worker {index} on {}: {error:#}", worker.host)))
        });
        let outcomes = join_all(talks).await.into_iter();
        let mut note = |loss: String| {
            eprintln!("lost {loss}");
            self.lost.push(loss)
        };
        outcomes.map(|outcome| outcome?.map_err(&mut note).ok()).collect()
    }

    /// The progress of all. A lost worker has no clients, and its counts stay as they were.
    pub async fn tell(&mut self, request: &Request) -> Progress {
        let answers = self.each(async |_, peer| peer.ask::<Progress>(request).await).await;
        for (worker, answer) in self.all.iter_mut().zip(answers) {
            worker.progress = answer.unwrap_or_else(|| worker.progress.without_clients());
        }
        Progress::merged(self.all.iter().map(|worker| &worker.progress))
    }

    /// What each worker's clients received, and how far its clock has drifted. A lost worker's are empty.
    pub async fn finish(&mut self) -> (Vec<Outcome>, Vec<Drift>) {
        let outcomes = self.each(async |_, peer| peer.ask(&Request::Finish).await).await;
        // They take turns, so that no round trip waits behind another's.
        let turn = tokio::sync::Mutex::new(());
        let measure = async |_, peer: &mut Peer| {
            let _turn = turn.lock().await;
            peer.send(&Request::Clock).await?;
            peer.measure_drift().await
        };
        let drifts = self.each(measure).await.into_iter().map(Option::unwrap_or_default).collect();
        (outcomes.into_iter().map(Option::unwrap_or_default).collect(), drifts)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::client::records::Count;
    use crate::control::Part;

    #[tokio::test]
    async fn a_lost_worker_keeps_its_counts_and_loses_its_clients() {
        let (listener, mut workers) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Workers::default());
        for answers in [1, 3] {
            let address = listener.local_addr().unwrap().to_string();
            tokio::spawn(async move {
                let (mut peer, mut progress) =
                    (Peer::join(&address, Part::Worker).await.unwrap(), Progress::default());
                for _ in 0..answers {
                    peer.receive::<Request>().await.unwrap();
                    progress.current = 10;
                    progress.add(Count::Opened, 1);
                    peer.send(&progress).await.unwrap();
                }
            });
            workers.admit(Peer::admit(&listener).await.unwrap().1).unwrap();
        }
        for expected in [(20, 2, 2, 0), (10, 3, 2, 1), (10, 4, 3, 1)] {
            let all = workers.tell(&Request::Progress).await;
            assert_eq!((all.current, all.get(Count::Opened), all.opening(), workers.lost.len()), expected);
        }
    }
}
