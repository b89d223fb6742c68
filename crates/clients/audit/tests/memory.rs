//! Memory grows no faster than the input, whatever its shape.

use pawl_audit::{Evidence, Refusal};
use pawl_fixtures::{TestChain, create_dense_arrays};
use serde_json::json;

#[test]
fn dense_array_in_any_position_takes_at_most_three_times_its_text() {
    let chain = TestChain::create_sample(3);
    let input = json!({ "id": 1, "result": [
        chain.create_proof(3, 1), chain.entries[2], chain.committees[0].get_record(), { "error": 0 },
    ]});
    let pointers = [
        "",
        "/id",
        "/result",
        "/result/0/receipt",
        "/result/0/receipt/memo",
        "/result/0/path",
        "/result/0/certificate/signers",
        "/result/1/receipts",
        "/result/2/members",
        "/result/2/seat_holders",
        "/result/3/error",
    ];
    for pointer in pointers {
        let mut input = input.clone();
        *input.pointer_mut(pointer).unwrap() = "PLACEHOLDER".into();
        for array in create_dense_arrays(1 << 18) {
            let text = input.to_string().replace("\"PLACEHOLDER\"", &array);
            let usage = allocation_counter::measure(|| {
                let refusal = Evidence::default().add_text("input", &text).unwrap_err();
                assert!(refusal.to_string().len() < 2000);
            });
            assert!(
                usage.bytes_max <= 3 * text.len() as u64 + (1 << 16),
                "{pointer} {array:.20}: {usage:?}"
            );
        }
    }
}

#[test]
fn inputs_beyond_the_limits_on_fields_and_nesting_are_unreadable() {
    let fields: String = (0..1025).map(|index| format!(",\"{index}\":0")).collect();
    let nested = "{\"result\":".repeat(17) + "0" + &"}".repeat(17);
    for (text, expected) in
        [(format!("{{{}}}", &fields[1..]), "1024 fields"), (nested, "16 levels")]
    {
        let result = Evidence::default().add_text("input", &text);
        assert!(
            matches!(&result, Err(Refusal::Unreadable(reason)) if reason.contains(expected)),
            "{result:?}"
        );
    }
}
