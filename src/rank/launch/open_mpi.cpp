#include "rank/launch/open_mpi.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <memory>
#include <sstream>

namespace tp {
namespace {

constexpr const char* kUsersList = "OMPI_MCA_mca_base_env_list";
// It has the -x lines of a tune file. Unlike the other, it can be combined with -x.
constexpr const char* kTuneList = "OMPI_MCA_mca_base_env_list_internal";

struct ListSetting {
  std::string list;
  std::string delimiter;
};

// From the environment, or else from Open MPI's files.
ListSetting list_setting(const Surroundings& surroundings) {
  std::string said;
  // NOLINTNEXTLINE(cert-env33-c)
  if (FILE* const output =
          popen("timeout 10 ompi_info --parsable --level 9 --param mca base </dev/null 2>/dev/null", "re")) {
    for (int letter = 0; (letter = std::fgetc(output)) != EOF;) said += static_cast<char>(letter);
    pclose(output);
  }
  const auto value_of = [&](const std::string& name, const char* fallback) {
    const std::string lead = ':' + name + ":value:";
    const size_t at = said.find(lead);
    std::string value =
        at == std::string::npos ? "" : said.substr(at, said.find('\n', at) - at).substr(lead.size());
    if (value.find(':') != std::string::npos)
      value = value.substr(1, value.size() - 2);  // It is then quoted.
    return surroundings.text(("OMPI_MCA_" + name).c_str(), value.empty() ? fallback : value.c_str());
  };
  return {value_of("mca_base_env_list", ""), value_of("mca_base_env_list_delimiter", ";")};
}

// Without its comments. Empty for a program, or any other large or binary file.
std::string script_at(const std::string& path) {
  constexpr uintmax_t kMostScriptBytes = 1 << 20;
  if (std::error_code none; std::filesystem::file_size(path, none) > kMostScriptBytes) return "";
  std::string text;
  std::ifstream file(path);
  for (std::string line; std::getline(file >> std::ws, line);)
    text += line.starts_with('#') ? "" : line + '\n';
  return text.find('\0') == std::string::npos ? text : "";
}

bool gives_a_list(const std::string& text) {
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    const auto has = [&](const char* name) { return word.find(name) != std::string::npos; };
    if (word == "-tune" || word == "--tune" || has("mca_base_env_list") || has("mca_base_envar_file_prefix"))
      return true;
  }
  return false;
}

}  // namespace

std::map<std::string, std::string> open_mpi_4_forwarding(const std::vector<std::string>& names,
                                                         const Surroundings& surroundings,
                                                         const std::vector<std::string>& command) {
  const auto has_own = [](const std::string& word) { return gives_a_list(word + ' ' + script_at(word)); };
  if (std::ranges::any_of(command, has_own) || surroundings.has_any({"OMPI_MCA_mca_base_envar_file_prefix"}))
    return {};
  const auto [list, delimiter] = list_setting(surroundings);
  if (list.empty()) return {{kTuneList, fmt::to_string(fmt::join(names, ";"))}};
  return {{kUsersList, fmt::format("{}{}{}", list, delimiter, fmt::join(names, delimiter))}};
}

}  // namespace tp
