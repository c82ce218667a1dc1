"""Writes the LLVM IR of a library's nearcut_filter, and of its loop over the cells of a block."""

import struct

from nearcut.errors import JsonObject
from nearcut.filter_compiler.signature import COORDINATE_NAMES

# The members of nearcut_block.
BLOCK_MEMBERS = {
    "row_count": "i64",
    "column_count": "i64",
    "inputs": "ptr",
    "input_stride": "i64",
    "outputs": "ptr",
    "output_stride": "i64",
    "parameters": "ptr",
    "latitudes": "ptr",
    "longitudes": "ptr",
    "time": "double",
    "level": "double",
    "coordinates": "ptr",
}
AXIS_CODES = {None: 0, "time": 1, "level": 2}


def format_text(text: str) -> str:
    """Returns the type and the value of a constant C string."""
    encoded = text.encode(errors="replace") + b"\0"
    characters = "".join(f"\\{byte:02X}" for byte in encoded)
    return f'[{len(encoded)} x i8] c"{characters}"'


def format_struct(*members: str) -> str:
    """Each member is a type and a value, and so is the result."""
    member_types = ", ".join(member.split()[0] for member in members)
    return f"{{{member_types}}} {{{', '.join(members)}}}"


def write_declaration(declaration: JsonObject) -> str:
    lines: list[str] = []

    def add_constant(value: str) -> str:
        lines.append(f"@declaration.{len(lines)} = private constant {value}")
        return f"ptr @declaration.{len(lines) - 1}"

    def add_text(text: str) -> str:
        return add_constant(format_text(text))

    def add_array(element_type: str, elements: list[str]) -> str:
        return add_constant(f"[{len(elements)} x {element_type}] [{', '.join(elements)}]")

    def format_default(value: float | None) -> str:
        return "double 0x" + struct.pack(">d", float("nan") if value is None else value).hex()

    parameters = [
        format_struct(add_text(parameter["name"]), format_default(parameter["default"]))
        for parameter in declaration["parameters"]
    ]
    outputs = [
        format_struct(*(add_text(output[key]) for key in ("suffix", "title", "units")))
        for output in declaration["outputs"]
    ]
    coordinates = sum(1 << COORDINATE_NAMES.index(name) for name in declaration["used_coordinates"])
    members = format_struct(
        f"i32 {declaration['abi_version']}",
        add_text(declaration["name"]),
        add_text(declaration["description"]),
        f"i32 {declaration['input_count']}",
        f"i32 {declaration['halo']}",
        f"i64 {declaration['memory_bytes']}",
        add_array("{ptr, double}", parameters),
        f"i32 {len(parameters)}",
        add_array("{ptr, ptr, ptr}", outputs),
        f"i32 {len(outputs)}",
        f"i32 {declaration['state_count']}",
        "ptr @process_block",
        "ptr null",
        "ptr null",
        f"i32 {AXIS_CODES[declaration['along']]}",
        f"i32 {declaration['keeps_axis']:d}",
        f"i32 {declaration['omits_input_prefix']:d}",
        f"i32 {coordinates}",
        add_array("ptr", list(map(add_text, declaration["input_names"]))),
    )
    pointer = add_constant(members)
    return "\n".join([*lines, f"define ptr @nearcut_get_filter() {{ ret {pointer} }}"])


def write_block_loop(declaration: JsonObject, evaluate_name: str, recover_name: str) -> str:
    """The names are those of the functions of compile_adapters(), in Numba's calling convention."""
    block_type = f"{{{', '.join(BLOCK_MEMBERS.values())}}}"
    member_loads = "\n".join(
        f"%{name}.address = getelementptr {block_type}, ptr %block, i32 0, i32 {index}\n"
        f"%{name} = load {member_type}, ptr %{name}.address"
        for index, (name, member_type) in enumerate(BLOCK_MEMBERS.items())
    )
    planes = [("input", index) for index in range(declaration["input_count"])]
    planes += [("output", index) for index in range(len(declaration["outputs"]))]
    row_pointers = "\n".join(
        f"%{kind}.{index}.address = getelementptr ptr, ptr %{kind}s, i64 {index}\n"
        f"%{kind}.{index}.plane = load ptr, ptr %{kind}.{index}.address\n"
        f"%{kind}.{index}.row = getelementptr double, ptr %{kind}.{index}.plane, i64 %{kind}_offset"
        for kind, index in planes
    )
    cell_pointers = "\n".join(
        f"%{kind}.{index} = getelementptr double, ptr %{kind}.{index}.row, i64 %x"
        for kind, index in planes
    )
    # Along an axis, a row is one cell.
    cell_count, length, lon_index = (
        ("1", "%column_count", "%row") if declaration["along"] else ("%column_count", "1", "%x")
    )
    arguments = ", ".join(
        [
            *(f"ptr %{kind}.{index}" for kind, index in planes),
            f"ptr %parameters, ptr %coordinates, i64 {length}",
            *(f"double %{name}" for name in COORDINATE_NAMES),
        ]
    )
    argument_types = ", ".join(argument.split()[0] for argument in arguments.split(", "))
    return f"""
declare i32 @"{evaluate_name}"(ptr, ptr, {argument_types})
declare i32 @"{recover_name}"(ptr, ptr, {argument_types})
declare void @free_all_allocations()
declare ptr @format_exception(i32, ptr, double, double)

define internal ptr @process_block(ptr %block) {{
entry:
  %result = alloca ptr
  %exception = alloca ptr
  %ignored_exception = alloca ptr
  {member_loads}
  br label %begin_row
begin_row:
  %row = phi i64 [0, %entry], [%next_row, %end_row]
  %input_offset = mul i64 %row, %input_stride
  %output_offset = mul i64 %row, %output_stride
  {row_pointers}
  %lat.address = getelementptr double, ptr %latitudes, i64 %row
  %lat = load double, ptr %lat.address
  br label %begin_cell
begin_cell:
  %x = phi i64 [0, %begin_row], [%next_x, %end_cell]
  {cell_pointers}
  %lon.address = getelementptr double, ptr %longitudes, i64 {lon_index}
  %lon = load double, ptr %lon.address
  %status = call i32 @"{evaluate_name}"(ptr %result, ptr %exception, {arguments}) alwaysinline
  ; -2 is a return without a value.
  switch i32 %status, label %recover [i32 0, label %end_cell i32 -2, label %end_cell]
recover:
  %verdict = call i32 @"{recover_name}"(ptr %result, ptr %ignored_exception, {arguments})
  switch i32 %verdict, label %fail [i32 0, label %release i32 -2, label %release]
release:
  call void @free_all_allocations()
  br label %end_cell
end_cell:
  %next_x = add nuw nsw i64 %x, 1
  %has_cell = icmp slt i64 %next_x, {cell_count}
  br i1 %has_cell, label %begin_cell, label %end_row
end_row:
  %next_row = add nuw nsw i64 %row, 1
  %has_row = icmp slt i64 %next_row, %row_count
  br i1 %has_row, label %begin_row, label %succeed
succeed:
  ret ptr null
fail:
  %message = call ptr @format_exception(i32 %status, ptr %exception, double %lat, double %lon)
  ret ptr %message
}}
"""
