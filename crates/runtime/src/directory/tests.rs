use std::collections::HashSet;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::file::{Address, Line, parse};
use super::*;

fn fleet(edges: usize, cities: usize) -> String {
    let line = |edge| {
        format!(
            "{} city{} zone{} region{}\n",
            address(edge),
            edge % cities,
            edge / cities % 3,
            edge % cities % 3
        )
    };
    (0..edges).map(line).collect()
}

fn address(edge: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, edge as u8], 1 + (edge / 256) as u16))
}

fn first_question(dialled: SocketAddr) -> Question {
    Question { dialled, known: None }
}

fn directory(text: &str) -> Directory {
    let lines = parse(text.as_bytes()).unwrap();
    Directory::new(lines.iter().map(|Line { address, site }| (address.to_string().parse().unwrap(), site)))
}

#[test]
fn a_file_reads_the_same_however_it_was_saved() {
    let clean = parse(b"192.0.2.1:443 paris eu-a eu\nedge.example.com:443 lyon eu-b eu\n").unwrap();
    assert_eq!(clean[1].address, Address::Name("edge.example.com".into(), 443));
    assert_eq!(
        clean[1].site,
        Site { city: "lyon".into(), zone: Some("eu-b".into()), region: Some("eu".into()) }
    );
    for saved in [
        "\u{feff}192.0.2.1 paris eu-a eu\r\nEdge.Example.com lyon eu-b eu",
        "# ours, all\r\r  192.0.2.1\tparis\u{a0}eu-a   eu # the first; old\redge.example.com lyon eu-b eu\r",
        "\u{feff}Address,City,Zone,Region\r\n\"192.0.2.1\",\"paris\",eu-a,eu,,\r\n,,,\r\nedge.example.com; lyon; eu-b; eu\r\n",
        "[::ffff:192.0.2.1] paris eu-a eu\n\u{feff}edge.example.com lyon eu-b eu\n",
    ] {
        assert_eq!(parse(saved.as_bytes()).unwrap(), clean, "{saved:?}");
    }
    assert_eq!(parse("192.0.2.1,São Paulo".as_bytes()).unwrap()[0].site.city, "São Paulo");
}

#[test]
fn a_bad_file_is_refused_with_its_line_and_the_cause() {
    let too_many = fleet(file::MOST_EDGES + 1, 10);
    let too_wide = fleet(file::MOST_CITIES + 1, file::MOST_CITIES + 1);
    for (text, cause) in [
        (&b"\xff\xfe1\x009\x00"[..], "not UTF-8"),
        (b"1\x009\x002\x00", "not UTF-8"),
        (b"# none\n", "lists no edge"),
        (b"\n192.0.2.1", "line 2: it names no city"),
        (b"https://a.example paris", "line 1: \"https://a.example\" is not HOST"),
        (b"2001:db8::1 paris", "such as 192.0.2.7 or [2001:db8::1]:4433"),
        (b"192.0.2.999 paris", "is not HOST"),
        (b"a.example:0 paris", "is not HOST"),
        (b"0.0.0.0:443 paris", "no phone can dial 0.0.0.0"),
        (b"a.example paris\r\nA.example:443 lyon", "line 2: a.example:443 is on line 1 too"),
        (b"a.example new york a us", "5 columns"),
        (b"a.example paris a\nb.example new york a", "line 2: it has other columns than line 1"),
        (b"a.example,paris,,eu", "a column is empty"),
        (b"a.example city=paris", "\"city=paris\" is no name"),
        (b"a.example paris a eu\nb.example Paris b us", "line 1 has Paris in another region"),
        (too_many.as_bytes(), "line 50001: a directory holds at most 50000 edges"),
        (too_wide.as_bytes(), "in 2000 cities"),
    ] {
        let error = parse(text).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn the_edition_follows_the_content_and_not_its_order() {
    let edition = |text| directory(text).edition();
    assert_eq!(edition("192.0.2.1 a\n192.0.2.2 b"), edition("# new\n192.0.2.2 B\n192.0.2.1 a"));
    assert_ne!(edition("192.0.2.1 a\n192.0.2.2 b"), edition("192.0.2.1 a\n192.0.2.2 a"));
}

#[test]
fn an_excerpt_of_any_fleet_keeps_the_limits_and_has_the_askers_edge_and_every_region() {
    let mut random = SmallRng::seed_from_u64(1);
    for (edges, cities) in [(1, 1), (400, 1), (400, 40), (4000, 40), (4000, 160), (4000, 400), (50_000, 2000)]
    {
        let directory = directory(&fleet(edges, cities));
        for _ in 0..20 {
            let dialled = address(random.random_range(0..edges + edges / 4));
            let excerpt = directory.excerpt(first_question(dialled), None, &mut random);
            let bytes = excerpt.encode();
            assert!(bytes.len() <= 4200);
            assert_eq!(Excerpt::decode(&bytes).as_ref(), Some(&excerpt));
            assert_eq!(Excerpt::decode(&bytes[..random.random_range(0..bytes.len())]), None);
            let has_own = excerpt.cities[0].entries.iter().any(|entry| entry.address == dialled);
            assert_eq!(has_own, directory.places.contains_key(&dialled));
            assert_eq!(
                HashSet::<_>::from_iter(excerpt.cities.iter().map(|city| city.region)).len(),
                cities.min(3)
            );
        }
    }
}

#[test]
fn each_edge_of_a_city_is_named_as_often_as_any_other_however_uneven_its_zones() {
    let far = (1..=10).map(|edge| format!("{} far zone{}\n", address(edge), edge.min(3)));
    let directory = directory(&format!("{} near zone1\n{}", address(0), String::from_iter(far)));
    let mut random = SmallRng::seed_from_u64(1);
    let mut counts = HashMap::new();
    for _ in 0..3000 {
        for entry in &directory.excerpt(first_question(address(0)), None, &mut random).cities[1].entries {
            *counts.entry(entry.address).or_insert(0) += 1;
        }
    }
    assert!(counts.len() == 10 && counts.values().all(|count| (1100..1300).contains(count)), "{counts:?}");
}

#[test]
fn a_client_is_told_of_the_family_that_it_has_used() {
    let directory = directory("192.0.2.1 a\n[2001:db8::1] a\n192.0.2.2 b\n[2001:db8::2] b\n192.0.2.3 c");
    let families = |dialled: &str| {
        let excerpt = directory.excerpt(
            first_question(dialled.parse().unwrap()),
            None,
            &mut SmallRng::seed_from_u64(1),
        );
        Vec::from_iter(
            excerpt.cities.iter().flat_map(|city| &city.entries).map(|entry| entry.address.is_ipv6()),
        )
    };
    assert_eq!(families("192.0.2.1:443"), [false; 3]);
    assert_eq!(families("[2001:db8::1]:443"), [true, true, false]);
}

#[test]
fn a_question_survives_its_head() {
    for (dialled, known) in [("192.0.2.1:443", None), ("[2001:db8::1]:1", Some(Edition(0x3fff_ffff)))] {
        let question = Question { dialled: dialled.parse().unwrap(), known };
        assert_eq!(Question::from_head(&question.to_head("[::1]").unwrap()), Some(question));
    }
}
