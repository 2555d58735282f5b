#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <string>
#include <tuple>

namespace tercet {

// One mutex per key. Only the locked keys take memory.
class KeyedMutex {
 public:
  class Lock {
   public:
    Lock(KeyedMutex& owner, const std::string& key) : owner_(owner) {
      std::unique_lock lock(owner_.mutex_);
      owner_.condition_.wait(lock, [&] { return !owner_.locked_keys_.contains(key); });
      entry_ = owner_.locked_keys_.insert(key).first;
    }
    Lock(KeyedMutex& owner, const std::string& key, std::try_to_lock_t /*tag*/) : owner_(owner) {
      const std::scoped_lock lock(owner_.mutex_);
      std::tie(entry_, owns_key_) = owner_.locked_keys_.insert(key);
    }
    Lock(const Lock&) = delete;
    ~Lock() {
      if (!owns_key_) return;
      const std::scoped_lock lock(owner_.mutex_);
      owner_.locked_keys_.erase(entry_);
      owner_.condition_.notify_all();
    }
    bool owns_key() const { return owns_key_; }

   private:
    KeyedMutex& owner_;
    std::set<std::string>::iterator entry_;
    bool owns_key_ = true;
  };

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::set<std::string> locked_keys_;
};

}  // namespace tercet
