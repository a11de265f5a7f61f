//! Builds of different ages read each other's batches, and what an old one passes on loses nothing.

use std::sync::Arc;

use sv_fixtures::{golden, sample};
use sv_model::*;

/// A wide value is given once, and a column is omitted. An older build must refuse both.
fn batch_with_wide_values() -> Batch {
    let (mut batch, mut catalog, wide) =
        (sample::batch(), Catalog::clone(&sample::catalog()), [b'x'; WIDE_VALUE_BYTES]);
    catalog.tables.values_mut().for_each(|table| Arc::make_mut(table).columns[1].is_omitted = true);
    let [old, new] = [b"1", b"2"].map(|count| Some(Row::new([Some(&b"7"[..]), Some(count), Some(&wide)])));
    batch.transactions[0].catalog = Some(Arc::new(catalog));
    batch.transactions[0].changes.push(Change { table: TableId(1), old, new });
    batch
}

#[test]
fn other_builds_can_read_and_extend_a_batch() {
    let recode = |plain: &[u8]| Ok(golden::open_batch(&Batch::decode(&golden::seal_batch(plain))?.encode()));
    golden::check_encoded("batch", &golden::open_batch(&sample::batch().encode()), recode);
    golden::check_encoded(
        "batch-with-wide-values",
        &golden::open_batch(&batch_with_wide_values().encode()),
        recode,
    );
    let mut zoned = sample::batch();
    let zone = Some("Asia/Tokyo".into());
    zoned.transactions[0].catalog = Some(Arc::new(Catalog { zone, ..Catalog::clone(&sample::catalog()) }));
    golden::check_encoded("batch-with-a-time-zone", &golden::open_batch(&zoned.encode()), recode);
    let (mut skewed, mut catalog) = (sample::batch(), Catalog::clone(&sample::catalog()));
    [-4, 64].into_iter().for_each(|skew| catalog.skews.set(skew, u32::MAX));
    skewed.transactions[0].catalog = Some(Arc::new(Catalog { terms_since: Some(u32::MAX), ..catalog }));
    golden::check_encoded("batch-with-skews", &golden::open_batch(&skewed.encode()), recode);
    let (mut unwatched, mut catalog) = (sample::batch(), Catalog::clone(&sample::catalog()));
    let [after, through] = [1, 2].map(sv_model::Position);
    catalog.skews.note_unwatched(sv_model::UnwatchedCommits { after, through, until: u32::MAX });
    unwatched.transactions[0].catalog = Some(Arc::new(catalog));
    golden::check_encoded("batch-with-unwatched-commits", &golden::open_batch(&unwatched.encode()), recode);
    let (mut renamed, mut catalog) = (sample::batch(), Catalog::clone(&sample::catalog()));
    let name = sv_model::TableName { schema: "public".into(), name: "notes".into() };
    for slots in [[0, 1], [1, 0]] {
        let columns = ["title", "secret"].map(String::from).into_iter().zip(slots).collect();
        let readers = [("notes".into(), sv_model::FileId::of("notes"))].into();
        let table =
            sv_model::TableSeen { name: name.clone(), id: Some(sv_model::TableId(9)), columns, readers };
        catalog.note_names_seen(sv_model::NamesSeen {
            remembered: None,
            tables: vec![table],
            newest_table: 9,
        });
    }
    renamed.transactions[0].catalog = Some(Arc::new(catalog));
    assert_eq!(Batch::decode(&golden::bytes("batch-with-reused-names", &renamed.encode())), Ok(renamed));
    let (mut reopened, mut catalog) = (sample::batch(), Catalog::clone(&sample::catalog()));
    for (number, text) in [(1, "shut"), (2, "open")] {
        let (file, former) = (sv_model::FileId::of(text), catalog.named_shapes.clone());
        let by_shape = || [("notes".into(), file)].into();
        let (pool, files, defined_in, access) = (Some("all".into()), vec![file], by_shape(), by_shape());
        let version =
            sv_model::ShapesVersion { number, pool, files, defined_in, access, ..Default::default() };
        catalog.change_shapes(sv_model::ShapesVersion { text: text.into(), ..version });
        catalog.note_shape_starts(&former, Position(number));
        let state = sv_model::PremiseState { hash: text.into(), ..Default::default() };
        catalog.policies = Arc::new([("premise".into(), state)].into());
        catalog.note_premise_starts(Position(number));
    }
    reopened.transactions[0].catalog = Some(Arc::new(catalog));
    assert_eq!(Batch::decode(&golden::bytes("batch-with-access-starts", &reopened.encode())), Ok(reopened));
    let sealed = golden::bytes("batch-sealed", &sample::batch().encode());
    assert_eq!(Batch::decode(&sealed), Ok(sample::batch()));
}

#[test]
fn a_catalog_keeps_the_fields_that_a_newer_build_gave_it_and_its_tables_and_columns() {
    let survives = |message: &Vec<u8>| {
        let catalog: Arc<Catalog> = format::decode(message).unwrap();
        golden::parse(&format::encode(&catalog)) == golden::parse(message)
    };
    let grown = golden::with_field(&format::encode(&sample::catalog()), "from_the_future");
    assert_eq!(grown.into_iter().filter(survives).count(), 4, "the catalog, a table and two columns");
}

#[test]
fn an_unknown_variant_is_refused_by_name() {
    let mut catalog = golden::parse(&format::encode(&sample::catalog()));
    golden::visit(&mut catalog, &mut |value| {
        if value.as_str() == Some("Padded") {
            *value = "Lowercase".into();
        }
    });
    let error = format::decode::<Catalog>(&golden::write(&catalog)).unwrap_err();
    assert!(matches!(&error, DecodeError::Unsupported(what) if what.contains("`Lowercase`")), "{error}");
}

/// Disks file groups under this hash.
#[test]
fn an_arrangement_keeps_its_id() {
    let id = sample::arrangement().id().0.to_be_bytes();
    assert_eq!(golden::bytes("arrangement-id", &id), id);
}

#[test]
fn deep_nesting_is_refused_before_it_fills_the_stack() {
    let nested = [&[0x81, 0xa1, b'x'][..], &[0x91; 100_000], &[0]].concat();
    assert_eq!(format::decode::<Catalog>(&nested), Err(DecodeError::Damaged));
    assert_eq!(format::decode::<Mark>(&nested), Err(DecodeError::Damaged));
}

#[test]
fn the_decoder_for_peers_skips_and_refuses_the_same_fields() {
    let message = format::encode(&sample::catalog());
    for field in ["later".into(), "!later".into(), format!("!{}", "later".repeat(20))] {
        for grown in golden::with_field(&message, &field) {
            assert_eq!(format::decode_trusted::<Arc<Catalog>>(&grown), format::decode(&grown), "{field}");
        }
    }
}
