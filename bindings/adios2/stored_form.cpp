#include "stored_form.hpp"

#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "common/base/digest.hpp"
#include "common/format/declaration.hpp"

namespace tp::adios {
namespace {

// For a name that Tidepool does not take: its end, which tells most, and a hash.
std::string alias_of(const std::string& name) {
  constexpr size_t kKeptBytes = 48;
  std::string end = name.substr(name.size() - std::min(name.size(), kKeptBytes));
  std::erase_if(end, [](char letter) { return letter < ' ' || letter > '~'; });
  return fmt::format("~{}~{:016x}", end, checksum(bytes_of(name)));
}

template <class T>
bool is_plain_number(T number) {
  if constexpr (std::integral<T>) {
    return std::in_range<int64_t>(+number);
  } else {
    return std::isfinite(number) && static_cast<double>(number) == number;
  }
}

Attribute attribute_from(const std::vector<std::string>& texts) {
  return texts.size() == 1 ? Attribute{.text = texts[0]} : Attribute{.texts = texts};
}

// Numbers that an attribute cannot hold, such as NaN, become texts.
template <class T>
Attribute attribute_from(const std::vector<T>& numbers) {
  if (std::ranges::all_of(numbers, is_plain_number<T>)) {
    if (std::integral<T>) return {.integers = std::vector<int64_t>(numbers.begin(), numbers.end())};
    return {.reals = std::vector<double>(numbers.begin(), numbers.end())};
  }
  std::vector<std::string> texts;
  for (const T number : numbers) {
    std::array<char, 64> text{};
    texts.emplace_back(text.begin(), std::to_chars(text.begin(), text.end(), number).ptr);
  }
  return attribute_from(texts);
}

template <class T>
Attribute attribute_from(const std::vector<std::complex<T>>& numbers) {
  std::vector<T> parts;
  for (const std::complex<T> number : numbers) parts.insert(parts.end(), {number.real(), number.imag()});
  return attribute_from(parts);
}

void take_values(const Attribute& stored, std::vector<std::string>& texts) {
  texts = stored.texts.empty() ? std::vector{stored.text} : stored.texts;
}

template <class T>
void take_values(const Attribute& stored, std::vector<T>& numbers) {
  numbers.insert(numbers.end(), stored.integers.begin(), stored.integers.end());
  numbers.insert(numbers.end(), stored.reals.begin(), stored.reals.end());
  std::vector<std::string> texts;
  take_values(stored, texts);
  for (const std::string& text : texts) {
    if (!text.empty() &&
        std::from_chars(text.data(), text.data() + text.size(), numbers.emplace_back()).ec != std::errc())
      refuse("an attribute has {} in place of a number", quoted_text(text));
  }
}

template <class T>
void take_values(const Attribute& stored, std::vector<std::complex<T>>& numbers) {
  std::vector<T> parts;
  take_values(stored, parts);
  for (size_t i = 0; i + 1 < parts.size(); i += 2) numbers.emplace_back(parts[i], parts[i + 1]);
}

constexpr const char* kEscapedType = "escaped string";

// As JSON has them, for an attribute cannot hold every control character.
Attribute escaped(const Attribute& value) {
  std::vector<std::string> texts;
  take_values(value, texts);
  for (std::string& text : texts) text = nlohmann::json(text.substr(0, text.find('\0'))).dump(-1, ' ', true);
  return attribute_from(texts);
}

Attribute unescaped(const Attribute& stored) {
  std::vector<std::string> texts;
  take_values(stored, texts);
  for (std::string& text : texts) text = nlohmann::json::parse(text).get<std::string>();
  return attribute_from(texts);
}

bool needs_escaping(const Attribute& value) {
  const auto has_control = [](const std::string& text) {
    return std::ranges::any_of(text, [](unsigned char letter) { return std::iscntrl(letter) != 0; });
  };
  return (has_control(value.text) || std::ranges::any_of(value.texts, has_control)) &&
         !check_attributes({{"any", value}});
}

// What an attribute is taken for if it has no note.
Note plain_note(const std::string& name, const Attribute& value) {
  const std::string type = !value.integers.empty() ? adios2::GetType<int64_t>()
                           : !value.reals.empty()  ? adios2::GetType<double>()
                                                   : adios2::GetType<std::string>();
  return {name, type, value.integers.size() + value.reals.size() + value.texts.size() > 1};
}

}  // namespace

std::string note_key(const char* what, const std::string& stored_name) {
  return fmt::format("{}_{:016x}", what, checksum(bytes_of(stored_name)));
}

Note noted(const Attributes& notes, const char* what, Note plain) {
  const auto found = notes.find(note_key(what, plain.name));
  if (found == notes.end()) return plain;
  const std::vector<std::string>& texts = found->second.texts;
  if (texts.size() != 3) refuse("the note on {} {} is damaged", what, quoted_text(plain.name));
  return {texts[0], texts[1], texts[2] == "array"};
}

std::string stored_variable_name(const std::string& name, bool has_blocks_table) {
  const std::string longest = has_blocks_table ? blocks_table(name) + '/' + kWriterColumn : name;
  return name != kNotesField && check_name("its name", longest) ? name : alias_of(name);
}

StoredAttributes stored_attributes(adios2::IO io) {
  StoredAttributes all;
  for (const auto& listed : io.AvailableAttributes()) {
    const std::string& name = listed.first;
    const std::string type = io.AttributeType(name);
    with_type(type, [&]<class T>(const T&) {
      const adios2::Attribute<T> given = io.InquireAttribute<T>(name);
      Attribute value = attribute_from(given.Data());
      const bool is_escaped = needs_escaping(value);
      if (is_escaped) value = escaped(value);
      const std::string stored_name =
          name != kModeAttribute && check_attributes({{name, value}}) ? name : alias_of(name);
      if (const Result<> sound = check_attributes({{stored_name, value}}); !sound)
        refuse("{}", sound.error().message);
      all.of_run[stored_name] = value;
      all.notes[note_key("attribute", stored_name)] =
          Note{name, is_escaped ? kEscapedType : type, !given.IsValue()}.stored();
    });
  }
  return all;
}

void define_attribute(adios2::IO io, const std::string& stored_name, const Attribute& value,
                      const Attributes& notes) {
  const Note note = noted(notes, "attribute", plain_note(stored_name, value));
  io.RemoveAttribute(note.name);
  const bool is_escaped = note.type == kEscapedType;
  with_type(is_escaped ? adios2::GetType<std::string>() : note.type, [&]<class T>(const T&) {
    std::vector<T> values;
    take_values(is_escaped ? unescaped(value) : value, values);
    if (note.is_array || values.size() != 1) {
      io.DefineAttribute<T>(note.name, values.data(), values.size(), "", "/", /*allowModification=*/true);
    } else {
      io.DefineAttribute<T>(note.name, values[0], "", "/", /*allowModification=*/true);
    }
  });
}

}  // namespace tp::adios
