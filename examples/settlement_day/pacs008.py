"""Writes and reads ISO 20022 customer credit transfers (pacs.008.001.08)."""

from datetime import UTC, datetime
from decimal import Decimal
from typing import NamedTuple
from xml.etree import ElementTree

NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"
# By member ID.
BICS = ["AAAADEFFXXX", "BBBBFRPPXXX", "CCCCNL2AXXX"]


class Payment(NamedTuple):
    uetr: str
    debtor_id: int
    creditor_id: int
    amount_cents: int


def format_message(payment: Payment, message_id: str) -> bytes:
    now = datetime.now(UTC)
    return f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="{NAMESPACE}">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>{message_id}</MsgId>
      <CreDtTm>{now.isoformat(timespec="seconds")}</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>{message_id}</EndToEndId><UETR>{payment.uetr}</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="EUR">{Decimal(payment.amount_cents).scaleb(-2)}</IntrBkSttlmAmt>
      <IntrBkSttlmDt>{now.date()}</IntrBkSttlmDt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Example payer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>{BICS[payment.debtor_id]}</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>{BICS[payment.creditor_id]}</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example payee</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
""".encode()


def parse_message(message: bytes) -> Payment:
    document = ElementTree.fromstring(message)

    def find_text(path: str) -> str:
        return document.findtext(
            f"FIToFICstmrCdtTrf/CdtTrfTxInf/{path}", "", {"": NAMESPACE}
        )

    return Payment(
        uetr=find_text("PmtId/UETR"),
        debtor_id=BICS.index(find_text("DbtrAgt/FinInstnId/BICFI")),
        creditor_id=BICS.index(find_text("CdtrAgt/FinInstnId/BICFI")),
        amount_cents=int(Decimal(find_text("IntrBkSttlmAmt")).scaleb(2)),
    )
