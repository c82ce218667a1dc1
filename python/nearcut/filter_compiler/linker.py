"""Turns one position-independent ELF object for x86-64 into a shared library.

LLVM's Python binding has no linker, and the client's system may have none for Linux. The library
has one executable and one writable segment, and addresses equal file offsets.
"""

import struct
from collections.abc import Mapping
from typing import NamedTuple

FILE_HEADER = struct.Struct("<16sHHIQQQIHHHHHH")
PROGRAM_HEADER = struct.Struct("<IIQQQQQQ")
SECTION_HEADER = struct.Struct("<IIQQQQIIQQ")
SYMBOL = struct.Struct("<IBBHQQ")
RELOCATION = struct.Struct("<QIIq")
PAGE_BYTES = 4096

SHT_SYMTAB, SHT_RELA, SHT_NOBITS = 2, 4, 8
SHF_WRITE, SHF_ALLOC = 1, 2
PT_LOAD, PT_DYNAMIC, PT_GNU_STACK = 1, 2, 0x6474E551
DT_HASH, DT_STRTAB, DT_SYMTAB, DT_RELA, DT_RELASZ, DT_RELAENT, DT_STRSZ, DT_SYMENT = range(4, 12)
R_64, R_PC32, R_PLT32, R_GLOB_DAT, R_RELATIVE = 1, 2, 4, 6, 8
GLOBAL_FUNCTION = 0x12
# jmp *offset(%rip)
JUMP = struct.Struct("<2si")
JUMP_OPCODE = b"\xff\x25"


class Section(NamedTuple):
    name: int
    type: int
    flags: int
    address: int
    offset: int
    size: int
    link: int
    info: int
    alignment: int
    entry_size: int


class Symbol(NamedTuple):
    name: str
    # 0 if the symbol is undefined.
    section_index: int
    value: int


class ObjectFile:
    def __init__(self, contents: bytes) -> None:
        self._contents = contents
        header = FILE_HEADER.unpack_from(contents)
        table = contents[header[6] :][: header[12] * SECTION_HEADER.size]
        self.sections = [Section(*fields) for fields in SECTION_HEADER.iter_unpack(table)]
        (symbol_table,) = (section for section in self.sections if section.type == SHT_SYMTAB)
        names = self.read_section(self.sections[symbol_table.link])
        self.symbols = [
            Symbol(names[name : names.index(0, name)].decode(), section_index, value)
            for name, _, _, section_index, value, _ in SYMBOL.iter_unpack(
                self.read_section(symbol_table)
            )
        ]

    def read_section(self, section: Section) -> bytes:
        if section.type == SHT_NOBITS:
            return bytes(section.size)
        return self._contents[section.offset : section.offset + section.size]

    def list_undefined_names(self) -> list[str]:
        return [symbol.name for symbol in self.symbols[1:] if symbol.section_index == 0]


class Image(bytearray):
    def add_bytes(self, contents: bytes, alignment: int = 8) -> int:
        """Returns their address."""
        self.extend(bytes(-len(self) % max(alignment, 1)) + contents)
        return len(self) - len(contents)


def add_dynamic_section(
    image: Image, symbols: list[tuple[str, int]], relocations: list[bytes]
) -> int:
    """`symbols` are names and addresses. The last one is exported, and the others are imported."""
    names, table = bytearray(1), bytearray(SYMBOL.size)
    for name, address in symbols:
        table += SYMBOL.pack(len(names), GLOBAL_FUNCTION, 0, address != 0, address, 0)
        names += name.encode() + b"\0"
    # One bucket, whose chain has only the exported symbol.
    hash_table = struct.pack("<3I", 1, len(symbols) + 1, len(symbols)) + bytes(4 * len(symbols) + 4)
    entries = {
        DT_HASH: image.add_bytes(hash_table),
        DT_STRTAB: image.add_bytes(bytes(names)),
        DT_STRSZ: len(names),
        DT_SYMTAB: image.add_bytes(bytes(table)),
        DT_SYMENT: SYMBOL.size,
        DT_RELA: image.add_bytes(b"".join(relocations)),
        DT_RELASZ: len(relocations) * RELOCATION.size,
        DT_RELAENT: RELOCATION.size,
        0: 0,
    }
    return image.add_bytes(b"".join(struct.pack("<QQ", *entry) for entry in entries.items()))


def link_library(file: ObjectFile, exported_name: str, imports: Mapping[str, str]) -> bytes:
    """`imports` maps each undefined function of `file` to a symbol of the loading process."""
    image = Image(FILE_HEADER.size + 4 * PROGRAM_HEADER.size)
    section_addresses = {}

    def add_sections(flags: int) -> None:
        for index, section in enumerate(file.sections):
            if section.flags & (SHF_ALLOC | SHF_WRITE) == flags:
                contents = file.read_section(section)
                section_addresses[index] = image.add_bytes(contents, section.alignment)

    add_sections(SHF_ALLOC)
    stub_addresses = {name: image.add_bytes(bytes(JUMP.size)) for name in sorted(imports)}
    code_bytes = len(image)
    data_address = image.add_bytes(b"", PAGE_BYTES)
    add_sections(SHF_ALLOC | SHF_WRITE)

    dynamic_relocations = []
    for symbol_index, stub_address in enumerate(stub_addresses.values(), 1):
        slot_address = image.add_bytes(bytes(8))
        JUMP.pack_into(image, stub_address, JUMP_OPCODE, slot_address - stub_address - JUMP.size)
        dynamic_relocations.append(RELOCATION.pack(slot_address, R_GLOB_DAT, symbol_index, 0))

    def get_address(symbol: Symbol) -> int:
        if symbol.section_index == 0:
            return stub_addresses[symbol.name]
        return section_addresses[symbol.section_index] + symbol.value

    for section in file.sections:
        if section.type != SHT_RELA or section.info not in section_addresses:
            continue
        for offset, kind, index, addend in RELOCATION.iter_unpack(file.read_section(section)):
            address = section_addresses[section.info] + offset
            target = get_address(file.symbols[index]) + addend
            if kind in (R_PC32, R_PLT32):
                struct.pack_into("<i", image, address, target - address)
            elif kind == R_64 and address >= data_address:
                dynamic_relocations.append(RELOCATION.pack(address, R_RELATIVE, 0, target))
            else:
                raise NotImplementedError(f"relocation type {kind} of {file.symbols[index].name}")

    (exported,) = (symbol for symbol in file.symbols if symbol.name == exported_name)
    symbols = [(imports[name], 0) for name in stub_addresses]
    symbols.append((exported_name, get_address(exported)))
    dynamic_address = add_dynamic_section(image, symbols, dynamic_relocations)
    # The flags 5 permit reading and execution, and 6 reading and writing.
    segments = [
        (PT_LOAD, 5, 0, code_bytes, PAGE_BYTES),
        (PT_LOAD, 6, data_address, len(image) - data_address, PAGE_BYTES),
        (PT_DYNAMIC, 6, dynamic_address, len(image) - dynamic_address, 8),
        (PT_GNU_STACK, 6, 0, 0, 16),
    ]
    headers = FILE_HEADER.pack(
        *(b"\x7fELF\x02\x01\x01", 3, 62, 1),  # 64 bits, little-endian, shared, x86-64
        *(0, FILE_HEADER.size, 0, 0, FILE_HEADER.size, PROGRAM_HEADER.size, len(segments), 0, 0, 0),
    )
    for kind, flags, address, size, alignment in segments:
        headers += PROGRAM_HEADER.pack(kind, flags, *[address] * 3, size, size, alignment)
    image[: len(headers)] = headers
    return bytes(image)
