cmake_minimum_required(VERSION 3.30)
project(tercet VERSION 0.4.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_BUILD_RPATH ${CMAKE_PREFIX_PATH}/lib)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache base_dir=${CMAKE_SOURCE_DIR} hash_dir=false)
set(TERCET_SANITIZER "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")
# Off by default, because some failpoints plant wrong results for the tests to detect (journal/fault-harness.md).
option(TERCET_FAILPOINTS "Compile the fault injection of base/failpoint.h, which the tests need" OFF)

# Results must not depend on the CPU, so floating-point contraction is off.
add_compile_options(-O2 -g1 -Wall -Wextra -Werror -Wno-missing-field-initializers -ffp-contract=off
                    -ffunction-sections -fdata-sections -march=x86-64-v2)
add_link_options(-Wl,--gc-sections -Wl,--as-needed)
add_compile_definitions(TERCET_VERSION="${PROJECT_VERSION}")
# conda-forge's libstdc++ is configured for an old glibc. Without this, a condition variable times out by the wall clock,
# so setting the clock back an hour extends every wait in progress by an hour.
add_compile_definitions(_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT=1)
if(TERCET_FAILPOINTS)
  add_compile_definitions(TERCET_FAILPOINTS)
endif()
if(TERCET_SANITIZER)
  add_compile_options(-O1 -fsanitize=${TERCET_SANITIZER} -fno-sanitize-recover=all -Wno-error)
  add_link_options(-fsanitize=${TERCET_SANITIZER})
  add_compile_definitions(TERCET_SANITIZED)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND TERCET_SANITIZER MATCHES address)
    add_compile_definitions(_GLIBCXX_ASSERTIONS)
    # As shared libraries, one of the two runtimes ignores log_path.
    add_link_options(-static-libasan -static-libubsan)
    add_link_options(LINKER:--export-dynamic-symbol=__asan_* LINKER:--export-dynamic-symbol=__ubsan_*) # For tercet-s3.
  endif()
endif()
include_directories(src)
include_directories(SYSTEM ${CMAKE_PREFIX_PATH}/include)
link_directories(${CMAKE_PREFIX_PATH}/lib)

foreach(package Arrow Parquet CLI11 GTest OpenSSL hwy simdjson spdlog)
  find_package(${package} REQUIRED)
endforeach()

# One static library per directory of src/. A directory depends only on those above it.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  if(sources)
    add_library(tercet_${name} STATIC ${sources})
    target_link_libraries(tercet_${name} PUBLIC ${ARGN})
  else()
    add_library(tercet_${name} INTERFACE)
    target_link_libraries(tercet_${name} INTERFACE ${ARGN})
  endif()
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS tests/unit/${name}/*.cpp)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE tests/unit)
    target_link_libraries(${name}_test tercet_${name} unit_test_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 TEST_PREFIX ${name}.)
  endif()
endfunction()

enable_testing()
include(GoogleTest)
add_library(unit_test_main STATIC tests/unit/main.cpp)
target_link_libraries(unit_test_main PUBLIC GTest::gmock GTest::gtest spdlog::spdlog)
add_layer(base spdlog::spdlog hwy::hwy xxhash)
add_layer(record tercet_base)
add_layer(sketch tercet_record)
add_layer(sort tercet_record hwy::hwy_contrib lz4 zstd)
add_layer(graph tercet_sketch tercet_sort)
add_layer(storage tercet_sort)
add_layer(pages tercet_storage snappy)
add_layer(rpc tercet_base OpenSSL::SSL)
add_layer(task tercet_pages)
add_layer(protocol tercet_task)
add_layer(exchange tercet_protocol tercet_rpc)
add_layer(planning tercet_protocol)
add_layer(jobs tercet_planning tercet_exchange tercet_graph)
add_layer(metadata tercet_rpc)
add_layer(catalog tercet_storage tercet_metadata zstd)
add_layer(migrations tercet_catalog tercet_protocol)
add_layer(worker tercet_jobs tercet_catalog)
add_layer(coordinator tercet_jobs tercet_migrations)
add_layer(simulation tercet_coordinator tercet_worker)
add_layer(formats tercet_pages Arrow::arrow_shared Parquet::parquet_shared simdjson::simdjson utf8proc
          snappy lz4 zstd)
# At -O2, GCC leaves the conversion loops scalar.
set_source_files_properties(src/formats/input/arrow_column.cpp src/formats/input/parquet_column.cpp
                            PROPERTIES COMPILE_OPTIONS -O3)
add_layer(client tercet_formats tercet_exchange tercet_migrations)
add_layer(deployment tercet_client)

file(GLOB server_sources CONFIGURE_DEPENDS src/server/*.cpp)
add_executable(tercet-server ${server_sources})
target_link_libraries(tercet-server tercet_worker tercet_coordinator)

file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
file(GLOB file_command_sources CONFIGURE_DEPENDS src/cli/files/*.cpp)
add_library(tercet_cli OBJECT ${cli_sources})
target_link_libraries(tercet_cli PUBLIC tercet_deployment tercet_jobs CLI11::CLI11)
add_executable(tercet src/cli/launcher/dispatcher.cpp)
add_executable(tercet-core src/cli/launcher/file_support.cpp)
add_executable(tercet-files ${file_command_sources})
target_link_libraries(tercet-core tercet_cli)
target_link_libraries(tercet-files tercet_cli)
add_dependencies(tercet tercet-core tercet-files tercet-s3)

# Only a process that accesses a bucket loads this module, and with it AWS's libraries.
add_library(tercet-s3 MODULE src/cli/s3/s3_client.cpp)
target_link_libraries(tercet-s3 aws-cpp-sdk-s3 aws-cpp-sdk-core aws-crt-cpp)
set_target_properties(tercet-s3 PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

# tercet-files loads a copy of libarrow that has fewer dependencies.
set(arrow_copy ${CMAKE_BINARY_DIR}/lib/libarrow.so.${ARROW_SO_VERSION})
add_custom_command(OUTPUT ${arrow_copy} DEPENDS cmake/trim_arrow.sh Arrow::arrow_shared
                   COMMAND ${CMAKE_COMMAND} -E env --modify PATH=path_list_prepend:${CMAKE_PREFIX_PATH}/bin
                           ${CMAKE_SOURCE_DIR}/cmake/trim_arrow.sh $<TARGET_FILE:Arrow::arrow_shared> ${arrow_copy}
                           ${CMAKE_CXX_COMPILER})
target_sources(tercet-files PRIVATE ${arrow_copy})
set_target_properties(tercet-files PROPERTIES BUILD_RPATH "${CMAKE_BINARY_DIR}/lib;${CMAKE_BUILD_RPATH}")

# The programs find etcd beside themselves.
find_program(ETCD_PROGRAM etcd REQUIRED)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
file(CREATE_LINK ${ETCD_PROGRAM} ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/etcd SYMBOLIC)
add_custom_target(programs DEPENDS tercet tercet-server)

# The tests of rolling upgrades use next/bin/: the same objects, linked with the versions of a later release.
if(TERCET_FAILPOINTS)
  add_library(next_version OBJECT tests/upgrade/next_version.cpp)
  foreach(program tercet tercet-core tercet-files tercet-server)
    add_executable(next-${program} $<TARGET_OBJECTS:${program}> $<TARGET_OBJECTS:next_version>)
    get_property(libraries TARGET ${program} PROPERTY LINK_LIBRARIES)
    get_property(rpath TARGET ${program} PROPERTY BUILD_RPATH)
    target_link_libraries(next-${program} ${libraries} -Wl,--strip-debug)
    set_target_properties(next-${program} PROPERTIES OUTPUT_NAME ${program} BUILD_RPATH "${rpath}"
                                                     RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/next/bin)
    add_dependencies(programs next-${program})
  endforeach()
  file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/next/bin)
  file(CREATE_LINK ${ETCD_PROGRAM} ${CMAKE_BINARY_DIR}/next/bin/etcd SYMBOLIC)
endif()

# Each file of bench/programs/ is a program that drives the servers' code directly. None is packaged.
file(GLOB benchmark_sources CONFIGURE_DEPENDS bench/programs/*.cpp)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} tercet_simulation tercet_client CLI11::CLI11)
endforeach()

if(TERCET_SANITIZER MATCHES fuzzer)
  add_subdirectory(tests/fuzz)
endif()
