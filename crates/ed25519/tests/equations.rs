//! Compares `confirm_equations` with `curve25519-dalek`.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use nuvale_ed25519::{
    Backend, Equation, MIN_LARGE_TABLE_USE_COUNT, MIN_USE_COUNT, confirm_equations,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

fn build_equation(key: EdwardsPoint, s: Scalar, k: Scalar) -> Equation {
    let r = EdwardsPoint::mul_base(&s) - key * k;
    Equation { key: key.compress(), r: r.compress(), s, k }
}

fn generate_scalar() -> impl Strategy<Value = Scalar> {
    prop_oneof![
        4 => any::<[u8; 32]>().prop_map(Scalar::from_bytes_mod_order),
        1 => select(vec![Scalar::ZERO, Scalar::ONE, -Scalar::ONE]),
    ]
}

/// Keys are of prime, mixed or small order. The flag says whether the equation holds for one of prime order.
fn generate_equation() -> impl Strategy<Value = (Equation, bool)> {
    let parts = (
        0..4u64,
        prop_oneof![4 => Just(0), 1 => 1..8usize],
        generate_scalar(),
        generate_scalar(),
        0..8,
        0..256usize,
    );
    parts.prop_map(|(secret, torsion_index, s, k, mutation, bit_index)| {
        let key = EdwardsPoint::mul_base(&Scalar::from(secret * 0x1234_5678_9abc))
            + EIGHT_TORSION[torsion_index];
        let mut equation = build_equation(key, s, k);
        match mutation {
            0 => equation.r.0[bit_index / 8] ^= 1 << (bit_index % 8),
            1 => equation.r.0[31] ^= 0x80,
            2 => equation.s += Scalar::ONE,
            3 => equation.k += Scalar::ONE,
            _ => {}
        }
        (
            equation,
            torsion_index == 0 && build_equation(key, equation.s, equation.k).r == equation.r,
        )
    })
}

proptest! {
    #[test]
    fn exactly_the_true_equations_of_frequent_keys_are_confirmed(cases in vec(generate_equation(), 0..40)) {
        let (equations, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
        // The first backend builds the tables for both.
        for backend in [Backend::Avx2, Backend::Ifma].into_iter().filter(|it| it.is_supported()) {
            backend.confirm_equations(&equations.repeat(MIN_USE_COUNT as usize));
            prop_assert_eq!(&backend.confirm_equations(&equations), &expected, "{:?}", backend);
        }
    }
}

/// Each backend builds the tables of its own key, and every chunk length uses both sizes of them.
#[test]
fn results_do_not_depend_on_the_table_or_the_call_length() {
    let backends = [Backend::Avx2, Backend::Ifma].into_iter().filter(|it| it.is_supported());
    for (backend, length) in backends.flat_map(|it| (1..=17).map(move |length| (it, length))) {
        let mut scalar = Scalar::from(1000 * length as u64 + backend as u64);
        let key = EdwardsPoint::mul_base(&scalar);
        let mut generate_scalar = || {
            scalar = scalar * scalar + Scalar::ONE;
            scalar
        };
        let unused = build_equation(key, Scalar::ONE, Scalar::ONE);
        backend.confirm_equations(&[unused; MIN_USE_COUNT as usize]);
        for call_index in 0..MIN_LARGE_TABLE_USE_COUNT as usize / length + 4 {
            let expected = Vec::from_iter((0..length).map(|index| (index + call_index) % 3 > 0));
            let equations = Vec::from_iter(expected.iter().map(|is_true| {
                let equation = build_equation(key, generate_scalar(), generate_scalar());
                Equation { s: equation.s + Scalar::from(u8::from(!is_true)), ..equation }
            }));
            assert_eq!(backend.confirm_equations(&equations), expected, "{backend:?}, {length}");
        }
    }
}

#[test]
fn a_key_without_a_table_does_not_shift_the_other_results() {
    let [frequent, rare] = [101u8, 102].map(|secret| {
        build_equation(EdwardsPoint::mul_base(&secret.into()), 5u8.into(), 7u8.into())
    });
    let first_uses = vec![frequent; MIN_USE_COUNT as usize - 1];
    assert!(!confirm_equations(&first_uses).contains(&true));
    let forged = Equation { s: Scalar::ONE, ..frequent };
    let actual = confirm_equations(&[rare, frequent, forged, rare, frequent]);
    let is_supported = Backend::Avx2.is_supported();
    assert_eq!(actual, [false, is_supported, false, false, is_supported]);
}

#[test]
fn a_key_that_is_not_a_point_is_never_confirmed() {
    let key = CompressedEdwardsY(Scalar::from(2u8).to_bytes());
    assert_eq!(key.decompress(), None);
    let equation = Equation { key, ..build_equation(EIGHT_TORSION[0], Scalar::ONE, Scalar::ZERO) };
    assert!(!confirm_equations(&vec![equation; 2 * MIN_USE_COUNT as usize]).contains(&true));
}

#[test]
fn each_backend_is_detected_or_its_tests_are_reported_as_skipped() {
    for (backend, feature) in [(Backend::Ifma, "avx512ifma"), (Backend::Avx2, "avx2")] {
        let has_feature =
            std::fs::read_to_string("/proc/cpuinfo").is_ok_and(|text| text.contains(feature));
        assert_eq!(backend.is_supported(), has_feature);
        if !has_feature {
            // The test harness captures `eprintln!`, but not this.
            let message =
                format!("skipped: the tests of the {backend:?} arithmetic need {feature}\n");
            std::io::Write::write_all(&mut std::io::stderr(), message.as_bytes()).unwrap();
        }
    }
}
