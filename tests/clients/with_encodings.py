"""with_encodings.py URL: prints what each high byte of each encoding is read and written as."""

import sys

from wire import SYNC, Wire, only, run

ENCODINGS = [
    *(f"WIN{number}" for number in (866, 874, *range(1250, 1259))),
    *(f"LATIN{number}" for number in (1, 2, 3, 4, 6, 7, 8, 9, 10)),
    *(f"ISO_8859_{number}" for number in range(5, 9)),
    "KOI8R",
    "KOI8U",
]

for encoding in ENCODINGS:
    wire = Wire(sys.argv[1], 120, client_encoding=encoding)
    for byte in range(128, 256):
        answers = wire.ask(run("SELECT ascii($1::text), $1::text", bytes([byte])), SYNC)
        print(encoding, byte, only("D!", answers) or "refused")
    wire.close()
