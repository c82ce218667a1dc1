"""The compiler's process. It reads a pickled function, and writes a Library or a Failure."""

import contextlib
import dis
import pickle
import re
import sys
import warnings
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import llvmlite.binding as llvm
import numba

from nearcut.filter_compiler import adapter
from nearcut.filter_compiler.entry_point import format_text, write_block_loop, write_declaration
from nearcut.filter_compiler.integer_conversions import register_conversion_checks
from nearcut.filter_compiler.linker import ObjectFile, link_library
from nearcut.filter_compiler.signature import Failure, Library, Signature

ENTRY_POINT = "nearcut_get_filter"
# All nodes run the same instructions, and therefore give the same bits. Without an operating system
# in the triple, LLVM emits no calls of functions that only some C libraries have.
TARGET_TRIPLE = "x86_64-unknown-unknown-elf"
TARGET_PROCESSOR = "x86-64-v2"

# The results of these functions of the C library are exactly specified.
EXACT_FUNCTIONS = (
    "abort bcmp calloc free memcmp memcpy memmove memset snprintf write "
    "fmod fmodf frexp ldexp nextafter remainder round roundf"
)
# The sandbox has its own versions of these; see nearcut/filter.h.
ELEMENTARY_FUNCTIONS = (
    "sin cos tan asin acos atan atan2 sinh cosh tanh asinh acosh atanh "
    "exp exp2 expm1 log log2 log10 log1p pow cbrt hypot"
)
IMPORTS = {
    **{name: name for name in EXACT_FUNCTIONS.split()},
    **{name: f"nearcut_{name}" for name in ELEMENTARY_FUNCTIONS.split()},
    **{f"numba_{name}": name for name in ("frexp", "ldexp", "nextafter")},
}
# Patterns of other symbols, and what they stand for.
UNSUPPORTED_FEATURES = {
    "_rnd_|random": "random numbers, since a filter must be deterministic",
    "^_?Py|gil_|pickle": "Python objects, as print() needs",
    "numba_(dict|list|set)_": "dictionaries and typed lists",
    "numba_(x|ez_|raw_|product_)": "linear algebra other than products of float64 arrays",
    "unresolved": "this recursion",
    f"^({ELEMENTARY_FUNCTIONS.replace(' ', '|')})f$": "elementary functions of float32 values",
}
PICKLE_PATTERN = re.compile(
    r'^(@"?\.const\.pickledata\.\w+(?:\.\d+)?"? = [\w ]+ )\[\d+ x i8\] c"([^"]*)"', re.MULTILINE
)
LOCATION_PATTERN = re.compile(r'(?:File "|Raised from )(.*?)(?:", line | \()(\d+)')
# Such a function converts the run-time arguments of an exception to Python objects.
UNWRAPPER_PATTERN = re.compile(
    r'^(?!define|declare)(.*)@"?__excinfo_unwrap_args[\w.]+"?', re.MULTILINE
)


def is_user_file(file_name: str) -> bool:
    packages = (Path(numba.__file__).parent, Path(__file__).parent)
    return file_name not in (adapter.ADAPTER_FILE_NAME, "unknown location", "<string>") and not any(
        map(Path(file_name).is_relative_to, packages)
    )


def replace_pickle(match: re.Match[str]) -> str:
    """Replaces the constant that describes an exception by the exception's message."""
    escaped = match[2].encode()
    contents = re.sub(rb"\\(\\|..)", lambda item: bytes.fromhex(decode_escape(item[1])), escaped)
    value = pickle.loads(contents)
    if not (isinstance(value, tuple) and len(value) == 3 and isinstance(value[0], type)):
        return match[0]
    exception_type, arguments, location = value
    text = ": ".join(
        [exception_type.__name__, *(str(item) for item in arguments or () if is_literal(item))]
    )
    if location and is_user_file(location[1]):
        text += f" (line {location[2]}, in {location[0]})"
    return match[1] + format_text(text)


def decode_escape(text: bytes) -> str:
    return text.hex() if text == b"\\" else text.decode()


def is_literal(value: Any) -> bool:
    return isinstance(value, str | int | float)


def create_target_machine() -> llvm.TargetMachine:
    llvm.initialize_all_targets()
    llvm.initialize_all_asmprinters()
    target = llvm.Target.from_triple(TARGET_TRIPLE)
    return target.create_target_machine(TARGET_PROCESSOR, opt=3, reloc="pic", codemodel="small")


def link_modules(texts: Iterable[str], machine: llvm.TargetMachine) -> llvm.ModuleRef:
    program = llvm.parse_assembly("")
    for text in texts:
        module = llvm.parse_assembly(text)
        for target in (program, module):
            target.triple, target.data_layout = TARGET_TRIPLE, str(machine.target_data)
        program.link_in(module)
    program.verify()
    return program


def optimize_module(module: llvm.ModuleRef, machine: llvm.TargetMachine) -> None:
    for value in [*module.functions, *module.global_variables]:
        if not value.is_declaration and value.name != ENTRY_POINT and value.name[:5] != "llvm.":
            value.linkage = llvm.Linkage.internal
    options = llvm.create_pipeline_tuning_options(speed_level=3)
    options.loop_vectorization = options.slp_vectorization = True
    builder = llvm.create_pass_builder(machine, options)
    builder.getModulePassManager().run(module, builder)


def compile_module(dispatcher: Any, signature: Signature) -> tuple[Any, ObjectFile, Any]:
    """Returns the declaration, the machine code and its optimized module."""
    results, keeps_axis = adapter.compile_adapters(dispatcher, signature)
    declaration = signature.make_declaration(keeps_axis)
    names = [result.fndesc.mangled_name for result in results]
    machine = create_target_machine()
    # The runtime precedes Numba's replaceable definitions, and the loop its callees.
    texts = [
        Path(__file__).with_name("runtime.ll").read_text(),
        write_declaration(declaration) + write_block_loop(declaration, *names),
    ]
    for result in results:
        text = PICKLE_PATTERN.sub(replace_pickle, result.library.get_llvm_str())
        texts.append(UNWRAPPER_PATTERN.sub(r"\1null", text))
    module = link_modules(texts, machine)
    optimize_module(module, machine)
    return declaration, ObjectFile(machine.emit_object(module)), module


def find_calling_line(module_text: str, symbol: str) -> tuple[str, int] | None:
    """Returns a line of the user's code that leads to a call of `symbol`."""
    metadata = dict(re.findall(r"^(!\d+) = (.*)", module_text, re.MULTILINE))

    def get_field(node: str | None, key: str) -> str | None:
        match = re.search(rf'\b{key}: ("[^"]*"|[^,)]+)', metadata.get(node or "", ""))
        return match[1].strip('"') if match else None

    functions = re.findall(r'^define [^@]*@"?([^"(]+)(.*?)^}', module_text, re.M | re.DOTALL)
    callees = [symbol]
    for callee in callees:
        # An elementary function may still be an intrinsic.
        call = (
            re.escape(callee)
            + r'"?\('
            + (rf"|llvm\.{callee[:-1]}\.f32" if callee == symbol else "")
        )
        for name, body in functions:
            for line in re.findall(rf'^.*@"?(?:{call}).*', body, re.MULTILINE):
                location = next(iter(re.findall(r"!dbg (!\d+)", line)), None)
                while location:
                    file = get_field(get_field(location, "scope"), "file")
                    path = Path(
                        get_field(file, "directory") or "", get_field(file, "filename") or ""
                    )
                    line_number = int(get_field(location, "line") or 0)
                    if line_number and is_user_file(path.name) and is_user_file(str(path)):
                        return str(path), line_number
                    location = get_field(location, "inlinedAt")
                if name not in callees:
                    callees.append(name)
    return None


def explain_symbol(symbol: str, function_bytes: bytes, signature: Signature) -> Failure:
    """Compiles again, with debug information."""
    adapter.dispatcher_options |= {"_dbg_optnone": False, "debug": True}
    dispatcher = pickle.loads(function_bytes)
    _, _, module = compile_module(dispatcher, signature)
    code = dispatcher.py_func.__code__
    path, line_number = find_calling_line(str(module), symbol) or ("", code.co_firstlineno)
    feature = next(
        (text for pattern, text in UNSUPPORTED_FEATURES.items() if re.search(pattern, symbol)),
        f"the function {symbol.removeprefix('numba_')}",
    )
    is_same_file = Path(path).name in ("", Path(code.co_filename).name)
    return Failure(
        f"A filter cannot use {feature}.", code.co_filename if is_same_file else path, line_number
    )


def explain_exception(error: Exception, code: Any) -> Failure:
    """Numba's message lists the lines of the calls that led to the cause, innermost first."""
    text = str(error)
    locations = [
        (file_name, int(line_number))
        for file_name, line_number in LOCATION_PATTERN.findall(text)
        if is_user_file(str(Path(file_name).resolve()))
    ]
    if undefined := re.search(r"NameError: name '(\w+)'", text):
        locations = [
            (code.co_filename, instruction.positions.lineno or 0)
            for instruction in dis.get_instructions(code)
            if instruction.argval == undefined[1] and instruction.positions
        ] or locations
    file_name, line_number = locations[0] if locations else (code.co_filename, code.co_firstlineno)
    if Path(file_name).resolve() == Path(code.co_filename).resolve():
        file_name = code.co_filename
    cause = re.split(r'\s(?:File "|Raised from |During: |There are \d+ candidate)', text)[0]
    cause = re.sub(r"Failed in nopython mode pipeline \(.*\)\n", "", cause)
    return Failure(re.sub(r"\n\s*\n", "\n", cause).strip(), file_name, line_number)


def compile_library(function_bytes: bytes, signature: Signature) -> Library | Failure:
    dispatcher = pickle.loads(function_bytes)
    try:
        declaration, file, _ = compile_module(dispatcher, signature)
    except Exception as error:  # Numba raises exceptions of many types for unsupported code.
        return explain_exception(error, dispatcher.py_func.__code__)
    names = file.list_undefined_names()
    if unsupported_names := [name for name in names if name not in IMPORTS]:
        return explain_symbol(unsupported_names[0], function_bytes, signature)
    return Library(
        declaration, link_library(file, ENTRY_POINT, {key: IMPORTS[key] for key in names})
    )


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    register_conversion_checks()
    with contextlib.redirect_stdout(sys.stderr):
        outcome = compile_library(*pickle.load(sys.stdin.buffer))
    pickle.dump(outcome, sys.stdout.buffer)
