#include "os/loaded_objects.hpp"

#include <fmt/format.h>
#include <link.h>

#include <algorithm>

#include "base/hash.hpp"

namespace tickgrid::os {
namespace {

/// The dynamic linker's list of its namespaces. `_r_debug` is only a copy of the first.
const r_debug_extended* first_namespace() {
  const Elf64_Dyn* entry = _DYNAMIC;
  while (entry->d_tag != DT_DEBUG && entry->d_tag != DT_NULL) ++entry;
  return entry->d_tag == DT_DEBUG ? reinterpret_cast<const r_debug_extended*>(entry->d_un.d_ptr) : nullptr;
}

template <class Visit>
void for_each_in_own_namespace(Visit visit) {
  const auto call = [](dl_phdr_info* object, std::size_t, void* function) {
    (*static_cast<Visit*>(function))(*object);
    return 0;
  };
  ::dl_iterate_phdr(call, &visit);
}

/// With those that dlmopen has put into other namespaces.
template <class Visit>
void for_each_object(Visit visit) {
  for_each_in_own_namespace(visit);
  const r_debug_extended* space = first_namespace();
  if (space == nullptr || space->base.r_version < 2) return;
  // This only serves to hold the lock on the lists.
  for_each_in_own_namespace([&](const dl_phdr_info&) {
    while (space->r_next != nullptr) {
      space = space->r_next;
      for (const link_map* object = space->base.r_map; object != nullptr; object = object->l_next) {
        const auto* header = reinterpret_cast<const Elf64_Ehdr*>(object->l_addr);
        const auto* segments = reinterpret_cast<const Elf64_Phdr*>(object->l_addr + header->e_phoff);
        visit(dl_phdr_info{object->l_addr, object->l_name, segments, header->e_phnum});
      }
    }
  });
}

std::span<const Elf64_Phdr> segments_of(const dl_phdr_info& object) { return {object.dlpi_phdr, object.dlpi_phnum}; }

std::span<const std::byte> gnu_build_id_of(const dl_phdr_info& object) {
  const auto padded = [](std::size_t size) { return (size + 3) / 4 * 4; };
  for (const Elf64_Phdr& segment : segments_of(object)) {
    if (segment.p_type != PT_NOTE) continue;
    const std::span log_events(reinterpret_cast<const std::byte*>(object.dlpi_addr + segment.p_vaddr), segment.p_memsz);
    for (std::size_t at = 0; at + sizeof(Elf64_Nhdr) <= log_events.size();) {
      const auto note = read_value<Elf64_Nhdr>(&log_events[at]);
      // A note's type has a meaning only together with its owner's name.
      const std::string_view owner(reinterpret_cast<const char*>(log_events.data() + at + sizeof note), note.n_namesz);
      at += sizeof note + padded(note.n_namesz);
      if (note.n_type == NT_GNU_BUILD_ID && owner.starts_with("GNU")) return log_events.subspan(at, note.n_descsz);
      at += padded(note.n_descsz);
    }
  }
  return {};
}

class DynamicSection {
 public:
  explicit DynamicSection(const dl_phdr_info& object) : base_(object.dlpi_addr) {
    for (const Elf64_Phdr& segment : segments_of(object)) {
      if (segment.p_type != PT_DYNAMIC) continue;
      entries_ = {reinterpret_cast<const Elf64_Dyn*>(base_ + segment.p_vaddr), segment.p_memsz / sizeof(Elf64_Dyn)};
    }
  }

  std::vector<std::string> strings(Elf64_Sxword tag) const {
    std::vector<std::string> found;
    for (const Elf64_Dyn& entry : entries_) {
      if (entry.d_tag == tag) found.emplace_back(table<char>(DT_STRTAB) + entry.d_un.d_val);
    }
    return found;
  }

  /// Nothing gives the size of the symbol table, so this follows every chain of the GNU hash table.
  std::vector<std::string> defined_symbols() const {
    const u32* header = table<u32>(DT_GNU_HASH);
    if (header == nullptr) return {};
    const u32 first_hashed = header[1];
    const std::size_t bloom_filter_words = header[2];
    const std::span buckets(header + 4 + 2 * bloom_filter_words, header[0]);
    const u32* chains = buckets.data() + buckets.size();
    std::vector<std::string> names;
    for (u32 symbol : buckets) {
      for (bool more = symbol != 0; more; ++symbol) {
        names.emplace_back(table<char>(DT_STRTAB) + table<Elf64_Sym>(DT_SYMTAB)[symbol].st_name);
        more = chains[symbol - first_hashed] % 2 == 0;
      }
    }
    return names;
  }

 private:
  /// The dynamic linker turns these offsets into addresses, except where the section is read-only, as the vDSO's is.
  template <class T>
  const T* table(Elf64_Sxword tag) const {
    const auto entry = std::ranges::find(entries_, tag, &Elf64_Dyn::d_tag);
    if (entry == entries_.end()) return nullptr;
    const Elf64_Addr place = entry->d_un.d_ptr;
    return reinterpret_cast<const T*>(place < base_ ? base_ + place : place);
  }

  Elf64_Addr base_;
  std::span<const Elf64_Dyn> entries_;
};

std::string list_of_preloads() {
  const char* variable = std::getenv("LD_PRELOAD");
  return fmt::format("{} {}", variable != nullptr ? variable : "", read_file(Path("/etc/ld.so.preload")).value_or(""));
}

}  // namespace

std::vector<LoadedObject> loaded_objects() {
  static const std::string preloads = list_of_preloads();
  std::vector<LoadedObject> objects;
  for_each_object([&](const dl_phdr_info& object) {
    const DynamicSection section(object);
    const std::string file = Path(object.dlpi_name).filename();
    const std::vector<std::string> soname = section.strings(DT_SONAME);
    const bool is_preloaded = !file.empty() && preloads.find(file) != std::string::npos;
    objects.push_back({.path = object.dlpi_name,
                       .gnu_build_id = fmt::format("{:02x}", fmt::join(gnu_build_id_of(object), "")),
                       .name = soname.empty() ? file : soname.front(),
                       .needed = section.strings(DT_NEEDED),
                       .preloaded_symbols = is_preloaded ? section.defined_symbols() : std::vector<std::string>{}});
  });
  return objects;
}

u64 hash_loaded_objects() {
  u64 hash = 0;
  for_each_object([&](const dl_phdr_info& object) {
    hash = hash_pair(hash_pair(hash, object.dlpi_addr), hash_bytes(gnu_build_id_of(object)));
  });
  return hash;
}

}  // namespace tickgrid::os

/// A library that has been used stays loaded, as POSIX allows, so that it is never missing from the list.
extern "C" [[gnu::visibility("default")]] int dlclose(void* /*library*/) noexcept { return 0; }
