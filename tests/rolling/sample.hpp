// Makes a sample of any message, with a value in every field. A value follows from its field's name and type,
// so the sample's bytes change if fields are swapped, narrowed or taken out.
// Include this before any header of the product: it has MSGPACK_DEFINE keep the names.
#pragma once

#include <msgpack.hpp>
#include <string_view>

#undef MSGPACK_DEFINE
#define MSGPACK_DEFINE(...)         \
  MSGPACK_DEFINE_ARRAY(__VA_ARGS__) \
  static std::string_view field_names() { return #__VA_ARGS__; }

#include <sstream>

#include "common/base/digest.hpp"

namespace tp {

template <class T>
void fill_sample(T& value, const std::string& name);

// Takes the place of a packer, which a struct gives each of its fields in turn.
class FieldFiller {
 public:
  explicit FieldFiller(std::string_view names) : names_(std::string(names)) {}

  FieldFiller& pack_array(size_t /*size*/) { return *this; }
  void pack_nil() {}
  template <class T>
  FieldFiller& pack(const T& field) {
    std::string name = std::to_string(place_++);
    if (!names_.eof()) std::getline(names_ >> std::ws, name, ',');
    fill_sample(const_cast<T&>(field), name);
    return *this;
  }

 private:
  std::istringstream names_;
  size_t place_ = 0;
};

template <class T>
void fill_sample(T& value, const std::string& name) {
  if constexpr (std::is_same_v<T, bool>) {
    value = checksum(bytes_of(name)) % 2 == 0;
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(1);
  } else if constexpr (std::is_arithmetic_v<T>) {
    value = static_cast<T>(checksum(bytes_of(name)));
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = name;
  } else if constexpr (requires { T::field_names(); }) {
    FieldFiller filler(T::field_names());
    value.msgpack_pack(filler);
  } else if constexpr (requires(FieldFiller filler) { value.msgpack_pack(filler); }) {
    FieldFiller filler("");
    value.msgpack_pack(filler);
  } else if constexpr (requires { value.has_value(); }) {
    fill_sample(value.emplace(), name);
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    std::apply(
        [&](auto&... part) {
          (fill_sample(const_cast<std::remove_cvref_t<decltype(part)>&>(part), name), ...);
        },
        value);
  } else {
    static bool is_within_itself = false;  // A struct may have a list of its own kind.
    if (std::exchange(is_within_itself, true)) return;
    typename T::value_type element{};
    fill_sample(element, name);
    is_within_itself = false;
    value = {element};
  }
}

}  // namespace tp
