#include "formats/objects/object_client.h"

#include <dlfcn.h>

#include <algorithm>
#include <atomic>

#include "base/error.h"
#include "base/parallel.h"

namespace tercet {
namespace {

constexpr size_t kMaxRequestThreadCount = 16;

ObjectClient* load_object_client() {
  const auto path = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "../lib/libtercet-s3.so";
  void* const module = dlopen(path.c_str(), RTLD_LAZY);
  void* const function = module == nullptr ? nullptr : dlsym(module, "tercet_create_object_client");
  if (function == nullptr) throw_error(ErrorCode::kIo, "cannot load the S3 client: {}", dlerror());
  return reinterpret_cast<decltype(&tercet_create_object_client)>(function)();
}

}  // namespace

ObjectClient& get_object_client() {
  static ObjectClient* const client = load_object_client();
  return *client;
}

void run_object_requests(size_t count, const std::function<void(size_t)>& send_request) {
  std::atomic<size_t> next_index = 0;
  run_in_parallel(std::clamp<size_t>(count, 1, kMaxRequestThreadCount), [&](size_t) {
    try {
      for (size_t index = next_index++; index < count; index = next_index++) send_request(index);
    } catch (const std::exception&) {
      next_index = count;
      throw;
    }
  });
}

}  // namespace tercet
