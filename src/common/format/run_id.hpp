// What tells one run from every other, also from an earlier or later one of its name.
#pragma once

#include <compare>
#include <string>

#include "common/base/serial.hpp"

namespace tp {

// Drawn at random when the run is declared, and kept in its declaration. A copy of the run's folder has it
// too, so only the whole RunId is unique.
enum class RunUid : uint64_t { kUnknown = 0 };

inline RunUid uid_from(uint64_t random) { return RunUid{std::max<uint64_t>(random, 1)}; }

// A nested run keeps its files in a subfolder that is named for its uid, so that it shares no key with an
// earlier run of its name. The uid's upper half says so, since every message and record carries that.
constexpr uint64_t kNestedTag = 0x6e657374;
inline bool is_nested(RunUid uid) { return static_cast<uint64_t>(uid) >> 32 == kNestedTag; }
inline RunUid as_nested(RunUid drawn) { return RunUid{kNestedTag << 32 | static_cast<uint32_t>(drawn)}; }
inline RunUid as_plain(RunUid drawn) {
  return is_nested(drawn) ? RunUid{static_cast<uint64_t>(drawn) | uint64_t{1} << 63} : drawn;
}
// True if a run that was declared with `drawn` can have got this uid.
inline bool comes_from(RunUid uid, RunUid drawn) { return uid == as_plain(drawn) || uid == as_nested(drawn); }

// With RunUid::kUnknown it is only a name, which equals no run's id: it serves to find one.
struct RunId {
  std::string name;
  std::string run;
  RunUid uid = RunUid::kUnknown;
  auto operator<=>(const RunId&) const = default;

  // The least of all ids with this name.
  [[nodiscard]] RunId by_name() const { return {name, run}; }
  // True if `found` is this run, or any of this name while the uid is unknown.
  [[nodiscard]] bool finds(const RunId& found) const {
    return name == found.name && run == found.run && (uid == RunUid::kUnknown || uid == found.uid);
  }

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    msgpack::type::make_define_array(name, run, uid).msgpack_pack(packer);
  }
  // An id that was stored without a uid gets uid_of_earlier_run().
  void msgpack_unpack(const msgpack::object& object);
};

// Earlier releases stored only the name, in declarations and journals alike.
RunUid uid_of_earlier_run(const RunId& id);

// "name/run", for messages.
std::string to_string(const RunId& id);

// What a sender of the run is told, for good, once the store is seen to have none or another of its name.
Error removed_error(const RunId& run);
// For the error of a call to the store.
inline bool is_removal(const Error& error) { return error.code == Code::kClosed; }

}  // namespace tp
