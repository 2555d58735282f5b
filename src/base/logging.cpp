#include "base/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <format>

namespace tercet {
namespace {

// The escapes are those of std::format's "{:?}".
constexpr auto kEscapes = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"\n", R"(\n)"},
    {"\r", R"(\r)"},
    {"\t", R"(\t)"},
    {"\u0085", R"(\u{85})"},
    {"\u2028", R"(\u{2028})"},
    {"\u2029", R"(\u{2029})"},
    {"event=", R"(event\u{3d})"},
});

class EscapedMessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm&, spdlog::memory_buf_t& line) override {
    std::string_view text(message.payload.data(), message.payload.size());
    while (!text.empty()) {
      const auto* escape =
          std::ranges::find_if(kEscapes, [&](const auto& entry) { return text.starts_with(entry.first); });
      if (escape != kEscapes.end()) {
        line.append(escape->second);
      } else if (const auto byte = static_cast<uint8_t>(text.front()); byte < ' ' || byte == 0x7F) {
        std::format_to(std::back_inserter(line), "\\u{{{:x}}}", byte);
      } else {
        line.push_back(text.front());
      }
      text.remove_prefix(escape != kEscapes.end() ? escape->first.size() : 1);
    }
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<EscapedMessageFormatter>(); }
};

}  // namespace

void configure_logging(const std::string& process_id) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<EscapedMessageFormatter>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l process=%n event=%*");
  spdlog::set_default_logger(spdlog::stderr_logger_mt(process_id));
  spdlog::set_formatter(std::move(formatter));
  if (const char* level = std::getenv("TERCET_LOG_LEVEL")) spdlog::set_level(spdlog::level::from_str(level));
}

}  // namespace tercet
