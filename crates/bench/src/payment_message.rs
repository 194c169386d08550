//! ISO 20022 credit transfers (pacs.008) with pseudorandom identifiers, parties and amounts.

use std::io::Write;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Holds every mandatory field at its greatest length.
pub const MIN_MESSAGE_BYTES: usize = 1600;

const PREFIX: &str = "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\">\
    <FIToFICstmrCdtTrf><GrpHdr><MsgId>";
const SUFFIX: &str = "</RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>";
const MAX_REMITTANCE_LINE_BYTES: usize = 140;
const BANK_COUNT: u64 = 400;
const COUNTRIES: [&str; 8] = ["DE", "FR", "NL", "ES", "IT", "BE", "AT", "FI"];
const REMITTANCE_WORDS: [&str; 8] =
    ["Invoice", "Order", "Contract", "Customer", "Delivery", "Policy", "Rent", "Ref"];

/// Returns the counter that [`fill_message`] has put into `payload`, if it has that form.
pub fn parse_counter(payload: &[u8]) -> Option<u64> {
    let digits = payload.strip_prefix(PREFIX.as_bytes())?.get(..16)?;
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

/// Overwrites `payload`, of at least `MIN_MESSAGE_BYTES`, with a function of `counter` and its length.
pub fn fill_message(counter: u64, payload: &mut [u8]) {
    let rng = Xoshiro256PlusPlus::seed_from_u64(counter);
    let mut writer = MessageWriter { rng, output: payload };
    writer.write_message(counter).expect("payload has MIN_MESSAGE_BYTES");
}

struct MessageWriter<'a> {
    rng: Xoshiro256PlusPlus,
    output: &'a mut [u8],
}

impl MessageWriter<'_> {
    fn write_message(&mut self, counter: u64) -> std::io::Result<()> {
        let Self { rng, output } = self;
        let (second, millisecond) = (rng.random_range(0..60), rng.random_range(0..1000));
        let (reference, uetr) = (rng.random_range(0..10u64.pow(12)), rng.random::<u128>());
        let cents = 10f64.powf(rng.random_range(2.0..9.0)) as u64;
        write!(
            output,
            "{PREFIX}{counter:016x}</MsgId><CreDtTm>2027-01-11T09:30:{second:02}.{millisecond:03}Z\
             </CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\
             <CdtTrfTxInf><PmtId><EndToEndId>E2E{reference:012}</EndToEndId>\
             <UETR>{:08x}-{:04x}-4{:03x}-a{:03x}-{:012x}</UETR></PmtId>\
             <IntrBkSttlmAmt Ccy=\"EUR\">{}.{:02}</IntrBkSttlmAmt>\
             <IntrBkSttlmDt>2027-01-11</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>",
            uetr >> 96,
            (uetr >> 80) & 0xffff,
            (uetr >> 64) & 0xfff,
            (uetr >> 48) & 0xfff,
            uetr & 0xffff_ffff_ffff,
            cents / 100,
            cents % 100,
        )?;
        self.write_party("Dbtr")?;
        self.write_agent("Dbtr")?;
        self.write_agent("Cdtr")?;
        self.write_party("Cdtr")?;
        self.write_remittance()
    }

    fn write_party(&mut self, role: &str) -> std::io::Result<()> {
        let [given_name, family_name, street, town] = [(); 4].map(|()| self.draw_name());
        let Self { rng, output } = self;
        let country = COUNTRIES[rng.random_range(0..COUNTRIES.len())];
        write!(
            output,
            "<{role}><Nm>{given_name} {family_name}</Nm><PstlAdr><StrtNm>{street}</StrtNm>\
             <BldgNb>{}</BldgNb><PstCd>{:05}</PstCd><TwnNm>{town}</TwnNm><Ctry>{country}</Ctry>\
             </PstlAdr></{role}><{role}Acct><Id><IBAN>{country}{:02}{:018}</IBAN></Id></{role}Acct>",
            rng.random_range(1..300),
            rng.random_range(1000..100_000),
            rng.random_range(2..99),
            rng.random_range(0..10u64.pow(18)),
        )
    }

    fn write_agent(&mut self, role: &str) -> std::io::Result<()> {
        let bank = self.rng.random_range(0..BANK_COUNT);
        let country = COUNTRIES[bank as usize % COUNTRIES.len()];
        let [a, b, c, d] =
            [1, 26, 676, 17_576].map(|unit| char::from(b'A' + (bank * 1129 / unit % 26) as u8));
        write!(
            self.output,
            "<{role}Agt><FinInstnId><BICFI>{a}{b}{c}{d}{country}2AXXX</BICFI></FinInstnId></{role}Agt>"
        )
    }

    /// Takes the rest of the output.
    fn write_remittance(&mut self) -> std::io::Result<()> {
        const TAG_BYTES: usize = "<Ustrd></Ustrd>".len();
        write!(self.output, "<RmtInf>")?;
        let total_bytes = self.output.len() - SUFFIX.len();
        let line_count = total_bytes.div_ceil(TAG_BYTES + MAX_REMITTANCE_LINE_BYTES);
        let mut line = Vec::with_capacity(2 * MAX_REMITTANCE_LINE_BYTES);
        for index in 0..line_count {
            let line_bytes = (total_bytes + index) / line_count - TAG_BYTES;
            line.clear();
            while line.len() < line_bytes {
                let word = REMITTANCE_WORDS[self.rng.random_range(0..REMITTANCE_WORDS.len())];
                write!(line, "{word} {} ", self.rng.random_range(1000..100_000_000))?;
            }
            for part in [b"<Ustrd>", &line[..line_bytes], b"</Ustrd>"] {
                self.output.write_all(part)?;
            }
        }
        self.output.write_all(SUFFIX.as_bytes())
    }

    /// Alternates consonants and vowels.
    fn draw_name(&mut self) -> String {
        let alphabets: [&[u8]; 2] = [b"bcdfghklmnprstvw", b"aeiou"];
        let length = self.rng.random_range(4..12);
        let draw_letter = |index: usize| {
            let alphabet = alphabets[index % 2];
            let letter = char::from(alphabet[self.rng.random_range(0..alphabet.len())]);
            if index == 0 { letter.to_ascii_uppercase() } else { letter }
        };
        (0..length).map(draw_letter).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_fills_its_payload_and_names_its_counter() {
        for (counter, length) in (u64::MAX - 2000..=u64::MAX).zip(MIN_MESSAGE_BYTES..) {
            let mut payload = vec![0; length];
            fill_message(counter, &mut payload);
            assert_eq!(parse_counter(&payload), Some(counter));
            let text = String::from_utf8(payload).unwrap();
            assert!(text.ends_with(SUFFIX), "{text}");
            assert_eq!(text.matches('<').count(), 2 * text.matches("</").count(), "{text}");
        }
    }
}
