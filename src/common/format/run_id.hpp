// What tells one run from every other, also from an earlier or later one of its name.
#pragma once

#include <compare>
#include <string>

#include "common/base/serial.hpp"

namespace tp {

// Drawn at random when the run is declared, and kept in its declaration. A copy of the run's folder has it
// too, so only the whole RunId is unique.
//
// A run's keys must follow from its id alone, and earlier releases laid runs out in other ways. So the uid
// also says which it is: theirs are stored as a number, and any other as an array of one number.
class RunUid {
 public:
  static const RunUid kUnknown;

  constexpr RunUid() = default;
  constexpr explicit RunUid(uint64_t number) : number_(number), has_own_folder_(number != 0) {}
  static constexpr RunUid of_earlier_release(uint64_t number) {
    RunUid uid;
    uid.number_ = number;
    return uid;
  }

  constexpr explicit operator uint64_t() const { return number_; }
  // All of the run, with its declaration, is in NAME/RUN/UID.
  [[nodiscard]] constexpr bool has_own_folder() const { return has_own_folder_; }
  auto operator<=>(const RunUid&) const = default;

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    if (has_own_folder_) packer.pack_array(1);
    packer.pack(number_);
  }
  void msgpack_unpack(const msgpack::object& object);

 private:
  uint64_t number_ = 0;
  bool has_own_folder_ = false;
};
inline constexpr RunUid RunUid::kUnknown{};

// Release 0.3.1 kept all but the declaration of some runs in NAME/RUN/UID. Their uids have this upper half.
constexpr uint64_t kNestedTag = 0x6e657374;
inline bool is_nested(RunUid uid) { return static_cast<uint64_t>(uid) >> 32 == kNestedTag; }
// The number, changed if it has that tag by chance.
inline uint64_t untagged(uint64_t number) {
  return number >> 32 == kNestedTag ? number | 1ULL << 63 : number;
}

inline RunUid uid_from(uint64_t random) { return RunUid{untagged(std::max<uint64_t>(random, 1))}; }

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

// A run that has lost its name to a later one is listed as RUN~UID. That id leads to the same files.
RunId with_uid_in_name(RunId id);
RunId without_uid_in_name(RunId id);

// Earlier releases stored only the name, in declarations and journals alike.
RunUid uid_of_earlier_run(const RunId& id);

// "name/run", for messages.
std::string to_string(const RunId& id);

// What a sender of the run is told, for good, once the store is seen to have none or another of its name.
Error removed_error(const RunId& run);
// For the error of a call to the store.
inline bool is_removal(const Error& error) { return error.code == Code::kClosed; }

}  // namespace tp
