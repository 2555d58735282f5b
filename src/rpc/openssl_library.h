// OpenSSL is loaded on first use, so that it adds nothing to the resident memory of a process that does not need it.
#pragma once

namespace tercet {

void* load_openssl_symbol(const char* name);

}  // namespace tercet

// Evaluates to the OpenSSL function `name`, which is resolved once per call site.
#define OPENSSL_FUNCTION(name)                                                                  \
  ([] {                                                                                         \
    static const auto function = reinterpret_cast<decltype(&name)>(load_openssl_symbol(#name)); \
    return function;                                                                            \
  }())
