//! A list yields every address in it and none of a comment, or an error that names the line.

use pawl_bitcoin_types::Network;
use pawl_certificate::{Address, Amount, hash_value};
use pawl_deposits::{Role, read_address_list, read_balance_list, read_role_list};
use tempfile::NamedTempFile;

const SEED: u64 = 1;
/// The bytes before and after the digest of a P2PKH, P2SH, P2WPKH, P2WSH and P2TR script, and its length.
const SCRIPT_TEMPLATES: [(&[u8], &[u8], usize); 5] = [
    (&[0x76, 0xa9, 20], &[0x88, 0xac], 20),
    (&[0xa9, 20], &[0x87], 20),
    (&[0, 20], &[], 20),
    (&[0, 32], &[], 32),
    (&[0x51, 32], &[], 32),
];
/// The lines before the data, and the template of a row.
const LAYOUTS: [(&str, &str); 6] = [
    ("", "$"),
    ("CustomerDepositAddress\n", "$"),
    ("", "Total,$"),
    ("Customer export\n", "$;name"),
    ("name,address\n", "name,$"),
    ("address\tcustomerRegistrationTimestamp\n", "$\t1"),
];

/// Returns an address of each type and network, and each Base58 type also without a digit.
fn generate_addresses() -> Vec<String> {
    let hash = hash_value("test/list", &SEED).to_string();
    let mut texts = vec![format!("{}:1", &hash[2..]), "ab".repeat(32), hash];
    for network in Network::ALL {
        for (prefix, suffix, length) in SCRIPT_TEMPLATES {
            let mut candidates = (0u64..).map(|index| {
                let digest = hash_value("test/list", &(SEED, index)).0;
                let script = [prefix, &digest[..length], suffix].concat();
                network.format_address(bitcoin::Script::from_bytes(&script)).unwrap()
            });
            texts.extend(candidates.next());
            texts.extend(candidates.take(3000).find(|text| !text.contains(char::is_numeric)));
        }
    }
    assert!(texts.iter().filter(|text| !text.contains(char::is_numeric)).count() > 6);
    texts
}

fn write_list(text: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    file
}

fn read_addresses(text: &str) -> Result<Vec<Address>, String> {
    let listed =
        read_address_list(write_list(text).path()).map_err(|error| format!("{error:#}"))?;
    Ok(listed.into_iter().map(|(address, _)| address).collect())
}

/// Returns a list of two addresses with `row` inserted at `index`, and the line number of `row`.
fn format_list((header, template): (&str, &str), index: usize, row: String) -> (String, usize) {
    let mut rows =
        Vec::from([1, 2].map(|byte| template.replace('$', &Address([byte; 32]).to_string())));
    rows.insert(index, row);
    (header.to_owned() + &rows.join("\n"), header.lines().count() + index + 1)
}

#[test]
fn address_of_any_type_is_read_at_any_index_unless_it_is_commented_out() {
    for text in generate_addresses() {
        let address = read_addresses(&text).unwrap()[0];
        for (layout, index) in LAYOUTS.into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            let row = layout.1.replace('$', &text);
            let mut expected = vec![Address([1; 32]), Address([2; 32])];
            for marker in ["# ", " # ", "## ", "#", "##"] {
                let (list, line_number) = format_list(layout, index, format!("{marker}{row}"));
                // Before another value than the address, a `#` may be part of that value.
                if layout.1.starts_with('$') {
                    assert_eq!(read_addresses(&list).as_ref(), Ok(&expected), "{list}");
                } else {
                    let error = read_addresses(&list).expect_err(&list);
                    assert!(
                        error.starts_with(&format!("line {line_number}: a leading `#`")),
                        "{list}: {error}"
                    );
                }
            }
            expected.insert(index, address);
            let (list, _) = format_list(layout, index, row);
            assert_eq!(read_addresses(&list), Ok(expected), "{list}");
        }
    }
}

#[test]
fn mistyped_first_address_is_an_error_and_no_title() {
    for text in generate_addresses().into_iter().filter(|text| !text.contains(':')) {
        for (offset, layout) in (1..text.len() - 1).zip(LAYOUTS.into_iter().cycle()) {
            let (start, end) = (&text[..offset], &text[offset + 1..]);
            let replacements = ["", " ", "-", "\u{43e}"].map(|it| format!("{start}{it}{end}"));
            for mistyped in replacements.into_iter().chain((offset >= 20).then(|| start.into())) {
                let (list, line_number) = format_list(layout, 0, layout.1.replace('$', &mistyped));
                let error = read_addresses(&list).expect_err(&list);
                assert!(error.starts_with(&format!("line {line_number}:")), "{list}: {error}");
            }
        }
    }
}

#[test]
fn row_that_may_be_data_or_a_comment_is_an_error() {
    for (template, expected) in [
        ("#N/A,$\n", "line 1"),
        ("#1 former wallet,$\nname,address\na,$\n", "line 1"),
        ("#1 former wallet,$\n$\n", "line 1"),
        ("#1 former wallet,$\nname;$\n", "line 1"),
        ("#OLD,$\nname,$\n", "line 1"),
        ("name,address\na,$\n#former wallet,$\n", "line 3"),
        ("name,address\n# of units,$\n", "line 2"),
        ("name,address\n# 2027-01-05 removed: bob,$\n", "line 2"),
        ("name,address\na,$\n#2027-01-05 removed: bob,$\n", "line 3"),
        ("name,address\na,$\n# 24 Hour Fitness,$\n", "line 3"),
        ("name,address\na,$\n#3M Corp,$\n", "line 3"),
        ("email,address\na@example.com,$\n#1b@example.com,$\n", "line 3"),
        ("id,address\n1,$\n#2 removed,$\n", "line 3"),
        ("id,address\n#2027-001,$\n2027-002,$\n", "line 2"),
        ("id,address\nINV-1,$\n#INV-2,$\n", "line 3"),
        ("name,address\n#,$\n", "line 2"),
        ("id,address\n#1,$\n2,$\n", "line 2"),
        ("id,address\n1,$\n# 2,$\n", "line 3"),
        ("date,address\n1/2/2026,$\n#1/3/2026,$\n", "line 3"),
        ("address,name\n$,a\naddress,$\n", "line 3"),
    ] {
        let list = template.replace('$', &Address([1; 32]).to_string());
        let error = read_addresses(&list).expect_err(template);
        if !template.contains('#') {
            assert_eq!(error, format!("{expected}: expected an address"));
            continue;
        }
        assert!(
            error.starts_with(&format!("{expected}: a leading `#` may mark")),
            "{template}: {error}"
        );
        if error.contains("double quotes") {
            let (start, row) = list.split_once('#').unwrap();
            let quoted = format!("{start}\"#{}", row.replacen(',', "\",", 1));
            let expected = vec![Address([1; 32]); template.matches('$').count()];
            assert_eq!(read_addresses(&quoted), Ok(expected), "{template}");
        }
    }
}

#[test]
fn numbered_row_with_its_address_in_another_column_is_an_error() {
    let address = Address([1; 32]);
    for (header, line_number) in [("", 1), ("name,address\n", 2)] {
        let list = format!("{header}#1 Crypto, Ltd,{address}\nBob,{address}\n");
        let error = read_addresses(&list).unwrap_err();
        assert!(error.starts_with(&format!("line {line_number}: a leading `#`")), "{error}");
        let quoted = list.replace("#1 Crypto, Ltd", "\"#1 Crypto, Ltd\"");
        assert_eq!(read_addresses(&quoted), Ok(vec![address; 2]));
    }
}

#[test]
fn balance_that_is_commented_out_is_skipped() {
    let [first, second] = [1, 2].map(|byte| Address([byte; 32]));
    let text = format!("address,name,balance\n{first},a,1\n# {second},b,2\n#{second},\"c, d\",3\n");
    assert_eq!(read_balance_list(write_list(&text).path()).unwrap(), [(first, Amount(1))]);
    let text = format!("name,address,balance\n\"#c, d\",{first},1\n");
    assert_eq!(read_balance_list(write_list(&text).path()).unwrap(), [(first, Amount(1))]);
    let error =
        read_balance_list(write_list(&format!("{text}# b,{second},2\n")).path()).unwrap_err();
    assert!(error.to_string().starts_with("line 3: a leading `#`"), "{error}");
}

/// Asserts that `template` yields its addresses `$1` and `$2`.
fn assert_both_addresses(template: &str) {
    let expected = [1, 2].map(|byte| Address([byte; 32]));
    let list =
        template.replace("$1", &expected[0].to_string()).replace("$2", &expected[1].to_string());
    assert_eq!(read_addresses(&list), Ok(expected.into()), "{template}");
}

#[test]
fn first_value_may_start_with_a_hash_sign() {
    for value in
        ["\"#1 Crypto Ltd\"", "\"# 1\"", "#DIV/0!", "#N/A", "#\u{41d}/\u{414}", "########", "'#tag"]
    {
        assert_both_addresses(&format!("name,address\n{value},$1\nname,$2\n"));
        assert_both_addresses(&format!("name\t$1\n{value}\t$2\n"));
        assert_both_addresses(&format!("{value},$1\nname,$2\n"));
    }
    assert_both_addresses("name,address\n#1 Main,$1\n#2 Cold wallet,$2\n");
    assert_both_addresses("id,address\n#1001,$1\n# 2,$2\n");
    assert_both_addresses("id,address\n#3fa9,$1\n\"#1002\",$2\n");
    assert_both_addresses("id,address\n#2027-001,$1\n#2027/002,$2\n");
    assert_both_addresses("id,address\n#INV-001,$1\n#A1002,$2\n");
    assert_both_addresses("\"#1 Crypto Ltd\",\"$1\"\n\"name\",\"$2\"\n");
}

/// Release 0.4.0 watched each of these, although it equals a row that is commented out.
#[test]
fn marked_row_beside_a_plain_one_is_an_error_until_it_is_quoted() {
    let expected = [1, 2].map(|byte| (Address([byte; 32]), Amount(1)));
    let [(first, _), (second, _)] = expected;
    for value in ["#1 Crypto Ltd", "#24 Hour Fitness", "#2027-001", "#1001", "# 2", "#3fa9"] {
        for name in ["Alice", "3M", ""] {
            let format_rows = |value| format!("{value},{first},1\n{name},{second},1\n");
            for (header, line_number) in [("", 1), ("name,address,balance\n", 2)] {
                let list = format!("{header}{}", format_rows(value.to_owned()));
                let error = read_addresses(&list).expect_err(&list);
                assert!(
                    error.starts_with(&format!("line {line_number}: a leading `#`")),
                    "{error}"
                );
            }
            let list = format!("name,address,balance\n{}", format_rows(format!("{value:?}")));
            assert_eq!(read_addresses(&list), Ok(vec![first, second]));
            assert_eq!(read_balance_list(write_list(&list).path()).unwrap(), expected);
        }
    }
}

#[test]
fn long_words_are_no_mistyped_addresses() {
    for header in [
        "CustomerIdentifier,DepositAddress",
        "Id,LitecoinDepositAddress",
        "Id,MainLitecoinDepositAddress",
        "Id,LTCDepositAddressList",
        "ID,LITECOINDEPOSITADDRESS",
        "customerRegistrationTimestamp,wallet",
        "Kundenidentifikationsnummer Einzahlungsadresse",
    ] {
        assert_both_addresses(&format!("{header}\n1,$1\n2,$2\n"));
    }
    assert_both_addresses("address,email\n$1,a\n,alexandrakonstantinopoulou@example.com\n$2,b\n");
    assert_both_addresses("address,note\n$1,\"call\nKundenidentifikationsnummer fehlt\"\n$2,b\n");
}

#[test]
fn comment_above_a_plain_list_may_hold_a_separator_and_an_address() {
    assert_both_addresses("# former wallet, $2\n$1\n$2\n");
}

#[test]
fn output_that_is_appended_to_a_table_is_read() {
    let (address, output) = (Address([1; 32]), format!("{}:1\n", "07".repeat(32)));
    let expected = vec![address, read_addresses(&output).unwrap()[0]];
    assert_eq!(read_addresses(&format!("name,address\na,{address}\n{output}")), Ok(expected));
}

#[test]
fn marked_row_with_a_shifted_address_is_an_error_below_a_header() {
    let address = format!("0x{}", "1a".repeat(32));
    for first_value in ["# 1001", "#Crypto"] {
        let list =
            format!("id,name,address\n{first_value},Crypto, Ltd,{address}\na,Bob,{address}\n");
        let error = format!("{:#}", read_address_list(write_list(&list).path()).unwrap_err());
        assert!(error.starts_with("line 2: a leading `#`"), "{error}");
    }
}

#[test]
fn row_with_a_marked_hexadecimal_id_and_a_shifted_address_is_an_error() {
    let (address, id) = (format!("0x{}", "1a".repeat(32)), "3f2b8c1e9d4a4b7e8a6f0c5d2e1b9a77");
    for value in [format!("#{id}"), format!("#{id}{id}"), format!("# 0x{id}")] {
        for (header, expected) in [("id,name,address\n", "line 2:"), ("", "line 1:")] {
            let list = format!("{header}{value},Crypto, Ltd,{address}\na,Bob,{address}\n");
            assert!(read_addresses(&list).expect_err(&list).starts_with(expected), "{list}");
        }
    }
}

#[test]
fn row_with_a_quoted_marked_id_and_a_shifted_address_is_an_error() {
    let address = Address([1; 32]);
    let list = format!("id,name,address\n\"#1001\",Crypto, Ltd,{address}\na,Bob,{address}\n");
    assert_eq!(read_addresses(&list), Err("line 2: expected an address".into()));
}

#[test]
fn commented_out_address_stays_a_comment_in_any_table() {
    assert_both_addresses("address,refund\n$1,\n#$1,$2\n\"#$1\",$2\n$2,\n");
    assert_both_addresses("name,address\na,$1\n#$1\n# $1, retired\n\"# note\",text\nb,$2\n");
}

#[test]
fn list_with_only_marked_hexadecimal_ids_needs_a_header() {
    let list = format!("#af2b8c1e9d4a4b7e8a6f0c5d2e1b9a77,Crypto, Ltd,{}\n", Address([1; 32]));
    assert!(read_addresses(&list).unwrap_err().starts_with("line 1: a leading `#`"));
    assert_both_addresses("#$1,$2\n#$1 is replaced by,$2\n$1\n$2\n");
}

#[test]
fn row_that_is_appended_in_another_encoding_is_an_error() {
    let address = Address([1; 32]);
    let (table, row) =
        (format!("id,address,name\n1,{address},Alice"), format!("2,{address},Bert\n"));
    let (file, text) = (write_list(""), format!("\u{feff}{table}\n"));
    let bytes = text.encode_utf16().flat_map(u16::to_le_bytes).chain(row.bytes());
    std::fs::write(&file, Vec::from_iter(bytes)).unwrap();
    assert!(read_address_list(file.path()).unwrap_err().to_string().starts_with("line 3: UTF-8"));
}

#[test]
fn address_in_a_comment_or_another_column_is_skipped() {
    let [first, second, other] = [1, 2, 3].map(|byte| Address([byte; 32]));
    for list in [
        format!("{first} # replaces\u{a0}{other}\n{second}\n#{other}\n"),
        format!("address,note\n{first},\u{5730}\u{5740} {other}\n{second},pay:{other}\n"),
        format!("address,link\n{first},?q=address%3A{first}\n{second},user{second}\n"),
        format!("address,refund,\n{first},{other},\n{second},\n"),
        format!("id,address\n1,{first},{other}\n2,{second}\n"),
        format!("id,address,name,refund\n1,{first},Alice,{other}\n2,{second},Bert\n"),
    ] {
        let addresses = read_address_list(write_list(&list).path()).expect(&list);
        assert_eq!(addresses, [(first, None), (second, None)], "{list}");
    }
}

/// Release 0.4.0 skipped `other`, but each list equals one to which its row was appended without a line break.
#[test]
fn address_that_may_start_a_row_is_an_error_until_the_list_is_repaired_as_advised() {
    let [first, second, other] = [1, 2, 3].map(|byte| Address([byte; 32]));
    let fill_template = |text: &str| {
        let text = text.replace("$1", &first.to_string()).replace("$2", &second.to_string());
        text.replace("$3", &other.to_string())
    };
    let surplus = ("line 2: an address follows the last column", "name\n", "name,refund\n");
    let attached = |error| (error, "$3", " $3");
    for (list, (expected, old, new)) in [
        ("id,address,name\n1,$1,Alice,$3\n2,$2,Bert\n", surplus),
        ("id,address,name\n1,$1,Alice,$3,refund\n2,$2,Bert\n", surplus),
        ("id,address,name\n1,$1,Alice2,$3,Bert\n3,$2,Carl\n", surplus),
        (
            "address,note\n$1,\u{5730}\u{5740}$3\n$2,x\n",
            attached("line 2: an address directly follows"),
        ),
        ("$1 # Crypto Ltd.$3\n$2\n", attached("line 1: an address directly follows")),
    ] {
        let error = read_addresses(&fill_template(list)).expect_err(list);
        assert!(error.starts_with(expected), "{list}: {error}");
        let addresses = read_addresses(&fill_template(&list.replace(old, new)));
        assert_eq!(addresses, Ok(vec![first, second]), "{list}");
    }
}

#[test]
fn row_that_was_appended_without_a_line_break_is_an_error_in_a_new_file() {
    let first = Address([1; 32]);
    let texts = generate_addresses();
    // The first two have no checksum and no prefix, so their start is unknown.
    for (text, (previous, row)) in texts[2..].iter().flat_map(|text| {
        [
            ("id,address,name\n1,$,Alice", "2,$,Bert\n"),
            ("id,address,name\n1,$,Alice", "2,$\n"),
            ("address,name\n$,Alice", "$,Bert\n"),
            ("address,name\n$,", "$,Bert\n"),
            ("address,name\n$,", "$,\n"),
            ("address,name,email\n$,Alice,", "$,Bert,\n"),
            ("address,name\n$,\u{674e}", "$\n"),
            ("address,name\n$,Alice\n# note", "$,Bert\n"),
            ("address\n$ # Crypto Ltd.", "$ # Bert\n"),
            ("$\n# batch 2", "$\n"),
        ]
        .map(|it| (text, it))
    }) {
        let (previous, row) = (previous.replace('$', &first.to_string()), row.replace('$', text));
        let error = read_addresses(&format!("{previous}{row}")).expect_err(&previous);
        let expected = format!("line {}: an address", previous.lines().count());
        assert!(error.starts_with(&expected), "{previous}{row}: {error}");
        assert_eq!(read_addresses(&format!("{previous}\n{row}")).unwrap().len(), 2);
    }
}

#[test]
fn own_output_in_two_columns_is_an_error() {
    let hash = "ab".repeat(32);
    let read_list = |template: &str, role| {
        let result = read_role_list(write_list(&template.replace('$', &hash)).path(), role);
        result.map_err(|error| format!("{error:#}"))
    };
    for template in [
        "$,1\n",
        "txid,vout\n$,0\n",
        "transaction_hash;output_index\n0x$;0\n",
        "vout\ttxid\n3\t$\n",
        "address,name\n0x$,a\n$,1\n",
    ] {
        assert!(read_list(template, Role::Own).unwrap_err().contains("TXID:INDEX"), "{template}");
        assert!(read_list(template, Role::Deposit).is_ok(), "{template}");
    }
    for template in ["$:1,5\n", "$,cold\n", "id,address\n1,0x$\n", "$\n"] {
        assert_eq!(read_list(template, Role::Own).unwrap().len(), 1, "{template}");
    }
}

/// The result equals a valid list whose second address is in a named column.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the appended address is skipped")]
fn open_defect_row_that_fills_the_empty_columns_of_the_last_line_is_not_skipped() {
    let [first, second] = [1, 2].map(|byte| Address([byte; 32]));
    let result = read_addresses(&format!("address,name\n{first},{second}\n"));
    assert!(result != Ok(vec![first]), "the appended address is skipped");
}

#[test]
fn second_column_of_addresses_is_an_error_although_the_first_row_leaves_it_empty() {
    let [first, second, third] = [1, 2, 3].map(|byte| Address([byte; 32]));
    let rows = format!("a,{first},\nb,{second},{third}\n");
    let error = read_addresses(&format!("customer,legacy,bech32\n{rows}")).unwrap_err();
    assert!(error.starts_with("line 3: several columns"), "{error}");
    assert_eq!(
        read_addresses(&format!("customer,address,refund\n{rows}")).unwrap(),
        [first, second]
    );
    let rows = format!("a,{first},\nb,{second},{second}\n");
    assert_eq!(read_addresses(&rows).unwrap(), [first, second]);
}
