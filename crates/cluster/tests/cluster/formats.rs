//! Nodes of different builds read each other's calls and announcements.

use bytes::Bytes;
use sv_cluster::wire::*;
use sv_fixtures::{golden, sample};
use sv_model::collation::{CollationId, CollationReport, SampleOrder};
use sv_model::{
    Collation, Edge, Incarnation, Order, OrderedRange, Position, SortColumn, SortType, SourceHistory,
    TableId, format,
};
use sv_ports::*;

fn cursor() -> Cursor {
    Cursor { position: Position(8), group: sample::group("1"), primary_key: sample::group("2").key }
}

fn announcement() -> Announcement {
    let shards = Some(ShardStatus { kept: ShardSet::ALL, complete: [Shard(70)].into_iter().collect() });
    let (id, address, unknown) = (NodeId(7), "host:1".into(), Default::default());
    Announcement {
        id,
        address,
        leading: Some(true),
        shards,
        leaving: false,
        relays: false,
        zone: None,
        copies: None,
        unknown,
    }
}

#[test]
fn other_builds_can_read_and_extend_every_request() {
    let (epoch, incarnation, arrangement) = (sample::EPOCH, Incarnation(4), sample::arrangement());
    let read = |want, priority| Read {
        history: SourceHistory { epoch, incarnation },
        groups: vec![sample::group("1"), sample::group("2")],
        want,
        heard: Position(10),
        after: Some(cursor()),
        limit_bytes: 1 << 20,
        priority,
        tab: None,
        filter: None,
        columns: None,
    };
    let (keys, priority) = (vec![cursor().primary_key], Priority::FirstSync);
    let requests = vec![
        NodeRequest::Read(read(Want::Rows { at: Position(8) }, Priority::Move)),
        NodeRequest::ReadResident(read(
            Want::Changes { after: Position(7), through: Position(9) },
            Priority::Resume,
        )),
        NodeRequest::Copy { priority: Priority::Background, request: Bytes::from_static(b"opaque") },
        NodeRequest::Join(sample::table_name()),
        NodeRequest::Arrange(vec![arrangement.clone()]),
        NodeRequest::DeleteShape(TableId(1), Some(2)),
        NodeRequest::Head,
        NodeRequest::Fill(FillRequest {
            history: SourceHistory { epoch, incarnation },
            arrangement,
            keys,
            priority,
        }),
        NodeRequest::Silence,
    ];
    golden::check("peer-requests", &requests);
    let metered =
        Read { tab: Some(sv_ports::Tab::new(drop)), ..read(Want::Rows { at: Position(8) }, priority) };
    golden::check("peer-read-with-a-tab", &NodeRequest::Read(metered));
    golden::check("peer-charge", &NodeReply::Charge(300));
    golden::check("peer-head-of-primary", &NodeRequest::HeadOfPrimary);
    golden::check("peer-confirmed-head", &NodeRequest::ConfirmedHead);
    golden::check("peer-snapshot-request", &NodeRequest::Snapshot);
    let snapshot =
        sv_ports::SourceSnapshot { next: 9, wraparounds: None, running: vec![7], position: Position(100) };
    golden::check("peer-snapshot-reply", &NodeReply::Snapshot(snapshot));
    golden::check("peer-use-columns", &NodeRequest::UseColumns(vec![(TableId(1), 2)]));
}

#[test]
fn other_builds_can_read_and_extend_every_reply() {
    let (old, new) = (Some(sample::row("1")), Some(sample::row("2")));
    let items = vec![Item { position: Position(8), group: 1, xid: 2, old, new }];
    let replies = vec![
        NodeReply::Page(Page { items, more: Some(cursor()), filled_bytes: 3, ..Page::default() }),
        NodeReply::StoreFailed(StoreError::TooOld),
        NodeReply::StoreFailed(StoreError::Awaited),
        NodeReply::StoreFailed(StoreError::Invalid("too large".into())),
        NodeReply::StoreFailed(Outage::Behind.into()),
        NodeReply::Copy(Bytes::from_static(b"opaque")),
        NodeReply::Position(Position(9)),
        NodeReply::Fill(FillPart::Rows(vec![sample::row("1")])),
        NodeReply::Fill(FillPart::End { visible_through: Position(4), watermark: Position(5) }),
        NodeReply::IngestFailed(IngestError::NotLeader),
        NodeReply::IngestFailed(Outage::TableLocked(sample::table_name()).into()),
        NodeReply::Silent(Some(true)),
        NodeReply::Unreadable("why".into()),
    ];
    golden::check("peer-replies", &replies);
}

#[test]
fn other_builds_can_read_and_extend_a_call_about_a_collation() {
    let ids = [CollationId::Oid(16_384), CollationId::Predefined("de-x-icu".into())];
    golden::check(
        "peer-collation-requests",
        &ids.map(|id| NodeRequest::Collation(SourceHistory::default(), id)).to_vec(),
    );
    let report = CollationReport {
        collation: Collation { oid: 16_384, provider: 'i', ..Collation::libc("de") },
        rules: Some("&z < a".into()),
        version: Some("153.120".into()),
        sample_order: Some(SampleOrder::new(&[1, 0])),
    };
    golden::check("peer-collation-reply", &NodeReply::Collation(report));
}

#[test]
fn other_builds_can_read_extend_and_pass_on_an_announcement() {
    golden::check("announcement", &announcement());
    let zoned = Announcement { zone: Some("eu-west-1a".into()), copies: Some(3), ..announcement() };
    golden::check("announcement-with-a-zone", &zoned);
    let secret = Secret::new("secret");
    assert_eq!(
        secret.open(&golden::bytes("announcement-sealed", &secret.seal(&announcement()))),
        Ok(announcement())
    );

    let grown = golden::with_field(&format::encode(&announcement()), "from_the_future").pop().unwrap();
    let passed_on = secret.open(&secret.seal(&format::decode(&grown).unwrap())).unwrap();
    assert_eq!(golden::parse(&format::encode(&passed_on)), golden::parse(&grown));
}

/// Every node must place a group alike.
#[test]
fn a_group_keeps_its_hash() {
    let hash = group_hash(&sample::group("1")).to_be_bytes();
    assert_eq!(golden::bytes("group-hash", &hash), hash);
}

#[test]
fn other_builds_can_read_and_extend_an_ordered_read() {
    let types = [SortType::Timestamptz, SortType::Enum(vec!["low".into()]), SortType::Bytes];
    let column = |(slot, ty)| SortColumn { slot, ty, descending: true, nulls_first: false };
    let (order, [from, to]) = (Order { columns: (0..).zip(types).map(column).collect() }, Edge::outermost());
    let range = OrderedRange::new(order, [from, to], 50).after(&sample::row("1"));
    golden::check("peer-ordered-read", &Want::Ordered { at: Position(8), range: range.into() });
}
