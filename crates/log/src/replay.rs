//! Reads the saved log: its end, its catalog, and the batches after a mark or before one.

use std::future::ready;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use sv_model::{Batch, Catalog, Checkpoint, Epoch, Mark};
use sv_ports::{LogError, Outage, ResumePoint};

use crate::format::{Assembler, Envelope, Payload, Pointer, Record, Summary, Tip, unless_damaged, unseal};
use crate::{Freshness, Records, Stored};

/// This many records are fetched at once, so that a replay is faster than the log grows even on a slow network.
const WINDOW: u64 = 8;
/// The fewest records that [`before`] reads. Under load they cover most of a second.
const SHORTEST_STRETCH: u64 = 16;

/// Envelopes that continue from a mark without a gap, and the sequence number at which to read on.
pub struct ReplayedRun {
    pub envelopes: Vec<Envelope>,
    pub resume: u64,
}

pub enum Replay {
    Found(ReplayedRun),
    /// The saved log does not reach past the mark yet.
    NotYet,
    /// The saved log is in another epoch, or lacks the batch after the mark.
    Lost,
}

fn open(stored: &Stored) -> Result<Option<Record>, LogError> {
    Ok(unless_damaged(unseal(&stored.bytes))?)
}

/// The sequence number of the last record, and its summary if the record is intact.
pub async fn end(records: &dyn Records, freshness: Freshness) -> Result<(u64, Option<Summary>), LogError> {
    match records.last(freshness).await? {
        Some(stored) => Ok((stored.sequence, open(&stored)?.map(|record| record.summary))),
        None => Ok((0, None)),
    }
}

/// The checkpoint at the summary's tip, or `None` if its catalog has been lost.
pub async fn checkpoint(records: &dyn Records, summary: &Summary) -> Result<Option<Checkpoint>, LogError> {
    let catalog = match summary.catalog {
        Some(pointer) => catalog(records, pointer).await?,
        None => Some(Arc::default()),
    };
    let (epoch, position) = (summary.tip.epoch, summary.tip.to.frontier());
    Ok(catalog.map(|catalog| Checkpoint { epoch, position, catalog }))
}

pub async fn catalog(records: &dyn Records, pointer: Pointer) -> Result<Option<Arc<Catalog>>, LogError> {
    let mut assembler = Assembler::default();
    let mut sequence = pointer.start;
    while let Some(stored) = records.first_from(sequence, Freshness::Latest).await? {
        match open(&stored)? {
            Some(Record { part, .. }) if part.checksum == pointer.checksum => {
                let catalog = assembler.push(&part)?;
                if part.last {
                    return Ok(catalog);
                }
            }
            _ => break,
        }
        sequence = stored.sequence + 1;
    }
    Ok(None)
}

pub async fn after(
    records: &dyn Records,
    (epoch, mark): (Epoch, Mark),
    freshness: Freshness,
) -> Result<Replay, LogError> {
    let Some(stored) = records.last(freshness).await? else { return Ok(Replay::NotYet) };
    let Some(last) = open(&stored)? else { return Ok(Replay::NotYet) };
    if last.summary.tip.epoch != epoch {
        return Ok(Replay::Lost);
    }
    if last.summary.tip.to <= mark {
        return Ok(Replay::NotYet);
    }
    let is_past = |tip: &Tip| tip.epoch == epoch && tip.to > mark;
    let payload = first_payload(records, last.start..=stored.sequence, is_past, freshness).await?;
    let stretch = read_on(records, *payload.start(), (epoch, mark), freshness).await?;
    Ok(stretch.map_or(Replay::Lost, Replay::Found))
}

/// Whether the saved log ends in the epoch, and has had nothing after the mark trimmed.
pub async fn spans(records: &dyn Records, (epoch, mark): (Epoch, Mark)) -> Result<bool, LogError> {
    let first = records.first_from(1, Freshness::Latest).await?.as_ref().map(open).transpose()?.flatten();
    let is_early = |tip: Tip| tip.epoch != epoch || tip.to <= mark;
    Ok(first.is_some_and(|first| is_early(first.summary.tip))
        && end(records, Freshness::Latest).await?.1.is_some_and(|end| end.tip.epoch == epoch))
}

/// Searches for the first payload after which the log's tip is far enough, and returns its sequence numbers. `found`
/// is those of some payload for which that holds.
async fn first_payload(
    records: &dyn Records,
    mut found: RangeInclusive<u64>,
    is_far_enough: impl Fn(&Tip) -> bool,
    freshness: Freshness,
) -> Result<RangeInclusive<u64>, LogError> {
    // Most gaps are recent, so the search steps back from the end in doubling strides before it bisects.
    let (mut low, mut high, mut stride) = (0, *found.end(), 1u64);
    while low + 1 < high {
        let probe = high.saturating_sub(stride).max(low.midpoint(high));
        stride = stride.saturating_mul(2);
        let Some(stored) = records.first_from(probe, freshness).await?.filter(|it| it.sequence < high) else {
            high = probe;
            continue;
        };
        match open(&stored)? {
            Some(record) if is_far_enough(&record.summary.tip) => {
                (high, found) = (probe, record.start..=stored.sequence);
            }
            _ => low = stored.sequence,
        }
    }
    Ok(found)
}

/// The batches that lead up to a point. They begin as far before it as the log's end is after it, so the ranges
/// double as the caller works backwards.
pub async fn before(
    records: Arc<dyn Records>,
    ResumePoint { epoch, mark, catalog, .. }: ResumePoint,
) -> Result<impl Stream<Item = Result<Batch, LogError>>, LogError> {
    let lineage = catalog.lineage.clone();
    let is_there = |tip: &Tip| tip.epoch == epoch && tip.to >= mark;
    // The caller takes missing batches to be gone for good. Only a saved log that ends in its own history can show
    // that.
    let elsewhere = || LogError::Unavailable(Outage::Stale);
    let stored = records.last(Freshness::Latest).await?.ok_or_else(elsewhere)?;
    let record = open(&stored)?.filter(|record| is_there(&record.summary.tip)).ok_or_else(elsewhere)?;
    let (last, Record { summary, start, .. }) = (stored.sequence, record);
    let is_ours = |end: &Checkpoint| lineage.includes(end.catalog.lineage.current(), end.position);
    checkpoint(&*records, &summary).await?.filter(is_ours).ok_or_else(elsewhere)?;

    let payload = first_payload(&*records, start..=last, is_there, Freshness::Latest).await?;
    let first = payload.start().saturating_sub(SHORTEST_STRETCH.max(last - payload.end()));
    // The oldest records may have been dropped.
    let first = records.first_from(first, Freshness::Latest).await?.map_or(last, |stored| stored.sequence);
    let fetch = move |sequence| {
        let records = records.clone();
        async move {
            let stored = records.first_from(sequence, Freshness::Latest).await?;
            stored.filter(|stored| stored.sequence == sequence).as_ref().map_or(Ok(None), open)
        }
    };
    let mut assembler = Assembler::default();
    let mut assemble = move |record: Option<Record>| {
        let record = record.filter(|record| record.payload == Payload::Envelopes);
        let envelopes = record.map_or(Ok(None), |record| assembler.push::<Vec<Envelope>>(&record.part))?;
        Ok(stream::iter(envelopes.into_iter().flatten().map(Ok)))
    };
    let records = stream::iter(first..=*payload.end()).map(fetch).buffered(WINDOW as usize);
    let envelopes = records.and_then(move |record| ready(assemble(record))).try_flatten();
    Ok(envelopes.try_filter_map(move |envelope| {
        let is_ours =
            envelope.tip.epoch == epoch && lineage.includes(envelope.incarnation, envelope.tip.to.position);
        let batch =
            if is_ours && envelope.from < mark { unless_damaged(envelope.decode()) } else { Ok(None) };
        ready(batch.map_err(LogError::from))
    }))
}

/// Reads from `sequence` until it has some envelopes that continue from the mark. Returns `None` if it first meets
/// the end of the log, or a gap.
pub async fn read_on(
    records: &dyn Records,
    mut sequence: u64,
    (epoch, mut mark): (Epoch, Mark),
    freshness: Freshness,
) -> Result<Option<ReplayedRun>, LogError> {
    let mut stretch = ReplayedRun { envelopes: Vec::new(), resume: sequence };
    let mut assembler = Assembler::default();
    'reading: while stretch.envelopes.is_empty() {
        let window = (0..WINDOW).map(|step| records.first_from(sequence.saturating_add(step), freshness));
        for stored in try_join_all(window).await? {
            let Some(stored) = stored else { break 'reading };
            if stored.sequence < sequence {
                continue;
            }
            sequence = stored.sequence + 1;
            let Some(record) = open(&stored)?.filter(|it| it.payload == Payload::Envelopes) else { continue };
            let Some(envelopes) = assembler.push::<Vec<Envelope>>(&record.part)? else { continue };
            for envelope in envelopes {
                if envelope.tip.epoch != epoch || envelope.from > mark {
                    break 'reading;
                }
                if envelope.continues(mark) {
                    mark = envelope.tip.to;
                    stretch.envelopes.push(envelope);
                }
            }
            stretch.resume = sequence;
        }
    }
    Ok((!stretch.envelopes.is_empty()).then_some(stretch))
}

/// The summary of an epoch's first record, or `None` if that has been trimmed. `last` is the sequence number of its
/// last record.
pub async fn opening(records: &dyn Records, epoch: Epoch, last: u64) -> Result<Option<Summary>, LogError> {
    let (mut low, mut high, mut first) = (0, last.saturating_add(1), None);
    while low + 1 < high {
        let probe = low.midpoint(high);
        let record = records.first_from(probe, Freshness::Latest).await?.as_ref().map(open).transpose()?;
        match record.flatten().filter(|record| record.summary.tip.epoch == epoch) {
            Some(record) => (high, first) = (probe, Some(record.summary)),
            None => low = probe,
        }
    }
    Ok(first.filter(|summary| summary.catalog.is_none()))
}
