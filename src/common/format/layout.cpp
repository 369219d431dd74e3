#include "common/format/layout.hpp"

#include <charconv>

#include "common/base/digest.hpp"

namespace tp::layout {
namespace {

constexpr std::string_view kEmptyName = "%";

bool is_plain(char c) {
  return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '-' || c == '_';
}

std::string numbered(uint64_t number) { return fmt::format("{:012}", number); }

}  // namespace

std::string escape(std::string_view name) {
  if (name.empty()) return std::string(kEmptyName);
  std::string escaped;
  for (const char c : name) {
    if (is_plain(c) || (c == '.' && !escaped.empty())) {
      escaped += c;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<uint8_t>(c));
    }
  }
  return escaped;
}

std::optional<std::string> unescape(std::string_view file_name) {
  if (file_name == kEmptyName) return "";
  std::string name;
  for (size_t at = 0; at < file_name.size(); ++at) {
    auto byte = static_cast<uint8_t>(file_name[at]);
    if (byte == '%' && at + 2 < file_name.size()) {
      std::from_chars(file_name.data() + at + 1, file_name.data() + at + 3, byte, 16);
      at += 2;
    }
    name += static_cast<char>(byte);
  }
  if (escape(name) != file_name) return std::nullopt;
  return name;
}

std::string name_folder(std::string_view name) { return escape(name); }
std::string owner(std::string_view name) { return name_folder(name) + "/.owner"; }
std::string run_order(std::string_view name) { return name_folder(name) + "/.order"; }

std::string home_folder(const RunId& run) {
  return name_folder(run.name) + '/' + escape(without_uid_in_name(run).run);
}

std::string run_folder(const RunId& run) {
  if (!run.uid.has_own_folder() && !is_nested(run.uid)) return home_folder(run);
  return fmt::format("{}/{:016x}", home_folder(run), static_cast<uint64_t>(run.uid));
}

std::optional<RunUid> uid_in(std::string_view folder_name) {
  uint64_t number = 0;
  std::from_chars(folder_name.data(), folder_name.data() + folder_name.size(), number, 16);
  if (number == 0 || fmt::format("{:016x}", number) != folder_name) return std::nullopt;
  return number == untagged(number) ? RunUid(number) : RunUid::of_earlier_release(number);
}

std::string declaration_folder(const RunId& run) {
  return run.uid.has_own_folder() ? run_folder(run) : home_folder(run);
}

std::string pointer_folder(const RunId& name) { return home_folder(name) + "/head"; }

std::string pointer(const RunId& name, uint64_t number) {
  return number == 0 ? home_folder(name) + "/declaration" : pointer_folder(name) + '/' + numbered(number);
}

uint64_t folder_hash(const RunId& run) { return checksum(bytes_of(home_folder(run))); }
std::string declaration(const RunId& run) { return declaration_folder(run) + "/declaration"; }
std::string closed(const RunId& run) { return run_folder(run) + "/closed"; }
std::string manifest_folder(const RunId& run) { return run_folder(run) + "/manifests"; }
std::string manifest(const RunId& run, StepIndex step) { return manifest_folder(run) + '/' + numbered(step); }
std::string steps_folder(const RunId& run) { return run_folder(run) + "/steps"; }
std::string step_folder(const RunId& run, StepIndex step) { return steps_folder(run) + '/' + numbered(step); }
std::string ledger_folder(const RunId& run) { return run_folder(run) + "/ledgers"; }

std::string step_file(const RunId& run, StepIndex step, std::string_view file) {
  return fmt::format("{}/{}", step_folder(run, step), file);
}

std::string number_folder(const RunId& run) { return run_folder(run) + "/numbers"; }
std::string static_mark(const RunId& run) { return number_folder(run) + "/static"; }
std::string attribute_folder(const RunId& run) { return run_folder(run) + "/attributes"; }

std::string digest_folder(const RunId& run) { return run_folder(run) + "/digests"; }

std::string digests(const RunId& run, StepIndex step) { return digest_folder(run) + '/' + numbered(step); }

std::string step_number(const RunId& run, StepIndex step, int64_t number) {
  return fmt::format("{}/{}_{}", number_folder(run), numbered(step), number);
}

std::string attributes(const RunId& run, StepIndex step) {
  return attribute_folder(run) + '/' + numbered(step);
}

std::string ledger(const RunId& run, uint64_t generation) {
  return ledger_folder(run) + '/' + numbered(generation);
}

std::string epoch_folder(const RunId& run) { return run_folder(run) + "/epochs"; }
std::string epoch(const RunId& run, uint64_t number) { return epoch_folder(run) + '/' + numbered(number); }

std::string claim(const RunId& run, uint64_t generation) {
  return run_folder(run) + "/claims/" + numbered(generation);
}

std::string free(const RunId& run, uint64_t generation) { return claim(run, generation) + ".free"; }

std::string successor(const RunId& run, uint64_t config) {
  return fmt::format("{}/successors/{:016x}", run_folder(run), config);
}

std::string finished(const RunId& run) { return run_folder(run) + "/finished"; }
std::string deleted(const RunId& run) { return run_folder(run) + "/deleted"; }
std::string replaced(const RunId& run) { return run_folder(run) + "/replaced"; }
std::string deleting(const RunId& run) { return run_folder(run) + "/deleting"; }
std::string supersedes(const RunId& run) { return run_folder(run) + "/supersedes"; }

std::string deletion(const RunId& run, StepIndex from, StepIndex to) {
  return fmt::format("{}/{}{}-{}", run_folder(run), kDeletionPrefix, numbered(from), numbered(to));
}

std::string intact(const RunId& run) { return run_folder(run) + "/intact"; }
std::string launch_folder(const RunId& mark) {
  return name_folder(mark.name) + "/.launches/" + escape(mark.run);
}
std::string launch(const RunId& mark, uint64_t number) {
  return launch_folder(mark) + '/' + numbered(number);
}

std::string launch_seat(const RunId& mark, uint64_t number, uint64_t machine) {
  return fmt::format("{}/seats/{}-{:016x}", launch_folder(mark), number, machine);
}

std::string launch_starter(const RunId& mark, uint64_t starter) {
  return fmt::format("{}/starters/{:016x}", launch_folder(mark), starter);
}

std::string unfinished_folder(std::string_view pool) { return ".unfinished/" + escape(pool); }

std::optional<uint64_t> number_in(std::string_view file_name) {
  uint64_t number = 0;
  std::from_chars(file_name.data(), file_name.data() + file_name.size(), number);
  if (numbered(number) != file_name) return std::nullopt;
  return number;
}

bool is_file_name(std::string_view name) {
  constexpr size_t kMaxFileNameBytes = 255;
  return !name.empty() && name.size() <= kMaxFileNameBytes && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace tp::layout
