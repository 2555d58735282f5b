// Converts exporters to `exporter_id`. A number or an IPv4 address is its own ID, and any other address or name is
// hashed. An ID depends on nothing else, because a retraction has to repeat its record.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/types.h"

namespace tercet {

class FieldParser;

using ExporterNames = std::map<uint32_t, std::string>;  // By ID.

struct ExporterNotation {
  bool may_be_base64 = false;
  std::optional<bool> pads_ipv4 = false;  // See InputOptions::pads_ipv4_exporters.
};

// What an address of 16 bytes can be. ClickHouse pads goflow's IPv4 addresses with zeros in a FixedString(16).
enum class AddressFamily : uint8_t { kIpv6, kPaddedIpv4, kAmbiguous };
AddressFamily classify_exporter_address(Uint128 address);

// The exporters of one ingest. Thread-safe.
class ExporterRegistry {
 public:
  // Returns the ID of `text`. Throws kInvalidInput if another exporter has it.
  uint32_t register_exporter(std::string_view text, ExporterNotation notation);
  ExporterNames take_names();

 private:
  void add_name(uint32_t id, const std::string& name);

  std::mutex mutex_;
  ExporterNames names_;
};

// One thread's cache of a registry.
class ExporterCache {
 public:
  explicit ExporterCache(ExporterRegistry& registry) : registry_(registry) {}

  uint32_t get_exporter_id(std::string_view text, ExporterNotation notation, const FieldParser& parser);

 private:
  struct TextHash : boost::hash<std::string_view> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
  };

  ExporterRegistry& registry_;
  boost::unordered_flat_map<std::string, uint32_t, TextHash, std::equal_to<>> ids_;
};

}  // namespace tercet
