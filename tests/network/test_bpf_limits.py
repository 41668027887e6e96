"""The BPF programs keep within the limits of Linux 6.1, whichever kernel runs the tests.

It reads only the object file. `scripts/load-on-kernel` asks a real verifier, which also counts its steps.

Usage: test_bpf_limits.py BPF_OBJECT
"""
import collections
import pathlib
import struct
import sys
import unittest

MOST_STACK_BYTES = 512  # Of a whole chain of calls.
FRAME_STEP = 32  # Each function's stack is rounded up to this, even if it has none.
MOST_FRAMES = 8
LAST_HELPER = 209

# The classes of instructions, in the low three bits of the code, and some whole codes.
LOAD, STORE_CONSTANT, STORE, ARITHMETIC_32, ARITHMETIC_64 = 1, 2, 3, 4, 7
ADD_CONSTANT, COPY, CALL, LONG_JUMP, BYTE_SWAP = 0x07, 0xbf, 0x85, 0x06, 0xd7
FRAME_POINTER = 10

SYMBOL_TABLE, RELOCATIONS = 2, 9
FUNCTION = 2

Section = collections.namedtuple("Section", "kind link target content")
Instruction = collections.namedtuple("Instruction", "code to source offset constant symbol")


def read_functions(elf: bytes) -> dict[str, list[Instruction]]:
    start, count = struct.unpack_from("<40xQ12xH", elf)
    sections = [Section(kind, link, target, elf[offset:offset + size]) for kind, offset, size, link, target
                in struct.iter_unpack("<4xI16xQQII16x", elf[start:start + 64 * count])]
    table = next(section for section in sections if section.kind == SYMBOL_TABLE)
    symbols = [(sections[table.link].content[name:].partition(b"\0")[0].decode(), *rest)
               for name, *rest in struct.iter_unpack("<IBxHQQ", table.content)]
    named_at = {(section.target, place): symbols[number][0]
                for section in sections if section.kind == RELOCATIONS
                for place, number in struct.iter_unpack("<Q4xI", section.content)}

    def instruction(section, place):
        code, registers, offset, constant = struct.unpack_from("<BBhi", sections[section].content, place)
        symbol = named_at.get((section, place))
        return Instruction(code, registers & 15, registers >> 4, offset, constant, symbol)
    return {name: [instruction(section, place) for place in range(first, first + size, 8)]
            for name, kind, section, first, size in symbols if kind & 15 == FUNCTION}


def stack_bytes(body: list[Instruction]) -> int:
    """The lowest place that the function reads, writes or takes the address of."""
    lowest, copies = 0, set()  # Registers that hold the frame pointer, and have yet to get their offset.
    for step in body:
        kind = step.code & 7
        base = {LOAD: step.source, STORE: step.to, STORE_CONSTANT: step.to}.get(kind)
        if base == FRAME_POINTER:
            lowest = min(lowest, step.offset)
        if step.code == ADD_CONSTANT and step.to in copies:
            lowest = min(lowest, step.constant)
        if step.code == COPY and step.source == FRAME_POINTER:
            copies.add(step.to)
        elif kind in (LOAD, ARITHMETIC_32, ARITHMETIC_64):
            copies.discard(step.to)
    return -lowest


def chains_from(name: str) -> list[list[str]]:
    callees = {step.symbol for step in functions[name] if step.code == CALL and step.source != 0}
    assert callees <= functions.keys(), f"{name} calls a function that is neither inlined nor exported"
    return [[name, *rest] for callee in sorted(callees) for rest in chains_from(callee)] or [[name]]


def charged_bytes(chain: list[str]) -> int:
    return sum(-(-max(stack_bytes(functions[name]), 1) // FRAME_STEP) * FRAME_STEP for name in chain)


def is_too_new(step: Instruction) -> bool:
    """Linux 6.6 brought signed loads, copies and divisions, long jumps and a plain byte swap."""
    kind = step.code & 7
    if step.code == CALL:
        return step.source == 0 and step.constant > LAST_HELPER
    return (step.code in (LONG_JUMP, BYTE_SWAP) or (kind == LOAD and step.code >> 5 == 4)
            or (kind in (ARITHMETIC_32, ARITHMETIC_64) and step.offset != 0))


class Limits(unittest.TestCase):
    def test_every_chain_of_calls_fits_the_stack(self):
        programs = [name for name in functions if name.startswith("tidegate_")]
        self.assertGreater(max(map(charged_bytes, chains_from("tidegate_in"))), MOST_STACK_BYTES / 2,
                           "this test has misread the object")
        for program in programs:
            with self.subTest(program):
                chains = chains_from(program)
                deepest = max(chains, key=charged_bytes)
                frames = ", ".join(f"{name} {stack_bytes(functions[name])}" for name in deepest)
                print(f"{charged_bytes(deepest)} bytes when rounded: {frames}")
                self.assertLessEqual(charged_bytes(deepest), MOST_STACK_BYTES, frames)
                self.assertLessEqual(max(map(len, chains)), MOST_FRAMES)

    def test_no_instruction_or_helper_is_too_new(self):
        for name, body in functions.items():
            self.assertEqual(list(filter(is_too_new, body)), [], name)


if __name__ == "__main__":
    functions = read_functions(pathlib.Path(sys.argv.pop(1)).read_bytes())
    unittest.main()
