# Adds the files below `directory`, other than C++ sources, to nearcut_<name>, and defines the
# function list_embedded_files() that `header` declares. The remaining arguments are files of other
# projects, which get the path console/vendor/NAME.
function(embed_files name directory header)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS ${directory}/*)
  list(FILTER paths EXCLUDE REGEX "\\.(cc|h)$")
  list(APPEND paths ${ARGN})
  foreach(path ${paths})
    file(RELATIVE_PATH relative_path ${directory} ${path})
    if(path IN_LIST ARGN)
      cmake_path(GET path FILENAME file_name)
      set(relative_path console/vendor/${file_name})
    endif()
    string(MAKE_C_IDENTIFIER "nearcut_file_${relative_path}" symbol)
    string(CONFIGURE [[
asm(".pushsection .rodata\n@symbol@: .incbin \"@path@\"\n@symbol@_end:\n.popsection");
extern "C" const char @symbol@[], @symbol@_end[];
]] definition @ONLY)
    string(APPEND definitions "${definition}")
    string(APPEND entries "{\"${relative_path}\", {${symbol}, ${symbol}_end}},\n")
  endforeach()

  set(source ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.cc)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include "@header@"
@definitions@
std::vector<nearcut::EmbeddedFile> nearcut::list_embedded_files() { return {@entries@}; }
]])
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS "${paths}")
  target_sources(nearcut_${name} PRIVATE ${source})
endfunction()
