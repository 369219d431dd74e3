// A helper or a job of the earlier release must go on reading this one's messages. messages.txt has the bytes
// of a sample of each. Running this with TIDEPOOL_RECORD set writes that file anew.
#include "rolling/sample.hpp"
// The product's headers must follow that one.
#include <gmock/gmock.h>
#include <sodium.h>

#include <fstream>

#include "all_messages.hpp"
#include "common/protocol/signer.hpp"

namespace tp {
namespace {

using Samples = std::map<std::string, std::string>;  // By "NAME:TYPE", and "NAME:TYPE:reply".

template <class T>
std::string sample_of() {
  T value{};
  fill_sample(value, "value");
  return serialize(value);
}

template <class Message>
void add_samples(std::string_view name, Samples& samples) {
  const std::string label = fmt::format("{}:{}", name, Message::kType);
  samples[label] = sample_of<Message>();
  if constexpr (requires { typename Message::Reply; })
    samples[label + ":reply"] = sample_of<typename Message::Reply>();
}

template <size_t... N>
Samples samples_of_messages(std::index_sequence<N...> /*all*/) {
  Samples samples;
  (add_samples<std::tuple_element_t<N, AllMessages>>(kMessageNames[N], samples), ...);
  return samples;
}

void record(const Samples& samples) {
  std::ofstream file(RECORDED_MESSAGES);
  for (const auto& [label, bytes] : samples) {
    const std::vector<uint8_t> numbers(bytes.begin(), bytes.end());
    file << fmt::format("{} {:02x}\n", label, fmt::join(numbers, ""));
  }
}

Samples recorded_samples() {
  Samples samples;
  std::ifstream file(RECORDED_MESSAGES);
  for (std::string label, hex; file >> label >> hex;) {
    std::string& bytes = samples[label] = std::string(hex.size() / 2, '\0');
    EXPECT_EQ(sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), hex.data(),
                             hex.size(), nullptr, nullptr, nullptr),
              0);
  }
  return samples;
}

// True if `now` is `before`, but for fields that were added at the ends of structs.
bool extends(const msgpack::object& now, const msgpack::object& before) {
  if (now.type != before.type) return false;
  if (now.type == msgpack::type::MAP) {
    return now.via.map.size == before.via.map.size &&
           std::equal(begin(now.via.map), end(now.via.map), begin(before.via.map),
                      [](const auto& one, const auto& other) {
                        return extends(one.key, other.key) && extends(one.val, other.val);
                      });
  }
  if (now.type != msgpack::type::ARRAY) return now == before;
  return now.via.array.size >= before.via.array.size &&
         std::equal(now.via.array.ptr, now.via.array.ptr + before.via.array.size, before.via.array.ptr,
                    extends);
}

TEST(Messages, KeepTheirRecordedBytesButForFieldsAtTheirEnds) {
  const Samples present = samples_of_messages(std::make_index_sequence<kMessageNames.size()>());
  if (std::getenv("TIDEPOOL_RECORD") != nullptr) record(present);
  const Samples recorded = recorded_samples();
  for (const auto& [label, bytes] : present)
    EXPECT_TRUE(recorded.contains(label)) << label << " is not recorded";
  for (const auto& [label, bytes] : recorded) {
    ASSERT_TRUE(present.contains(label)) << label << " has gone";
    const msgpack::object_handle now = parse_msgpack(bytes_of(present.at(label)));
    const msgpack::object_handle before = parse_msgpack(bytes_of(bytes));
    EXPECT_TRUE(extends(*now, *before)) << label << " was " << *before << ", and is " << *now;
  }
}

TEST(Messages, KeepTheirSignatures) {
  const Signer signer(SigningKey{1});
  const StepName step{{"jet", "r", RunUid(5)}, 4};
  const Binding binding{ConfigId{6}, {7, Incarnation{8}, 9}, {10, 11}};
  EXPECT_EQ(signer.receipt(step, {3, binding.digest}, Incarnation{12}, 13).signature, 8037234984328282793U);
  EXPECT_EQ(signer.staged(step, 3, binding, {Incarnation{12}}).signature, 6886087388361864871U);
}

}  // namespace
}  // namespace tp
