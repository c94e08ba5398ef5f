#include "net/fast_cipher.hpp"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/basics.hpp"
#include "tickgrid/simd.hpp"

// Without the first, the header does not align its keys. Without the second, it defines macros such as GCM and SHA1.
#define LINUX
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

namespace tickgrid::net {
namespace {

constexpr std::size_t kKeyBytes = 16;
constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kTagBytes = 16;

/// Null if the processor lacks the instructions, or the library has failed its test of itself.
const IMB_MGR* routines() {
  static const IMB_MGR* const manager = []() -> IMB_MGR* {
    const auto has = [](u64 features, u64 wanted) { return (features & wanted) == wanted; };
    if (simd::level() != simd::Level::avx512 || !has(imb_get_feature_flags(), IMB_CPUFLAGS_AVX512_T2)) return nullptr;
    IMB_MGR* const made = alloc_mb_mgr(0);
    if (made == nullptr) return nullptr;
    init_mb_mgr_avx512(made);
    if (has(made->features, IMB_FEATURE_SELF_TEST_PASS)) return made;
    free_mb_mgr(made);
    return nullptr;
  }();
  return manager;
}

/// One direction of one connection. Each record needs these calls in this order, and any other order fails: begin()
/// with a new nonce, authenticate(), transform(), finish().
class Cipher {
 public:
  Cipher() = default;
  Cipher(const Cipher&) = delete;
  Cipher& operator=(const Cipher&) = delete;
  ~Cipher() {
    OPENSSL_cleanse(&key_, sizeof key_);
    OPENSSL_cleanse(&record_, sizeof record_);
  }

  /// The key and the nonce may each be null.
  bool begin(bool encrypts, const u8* key, std::size_t key_bytes, const u8* nonce, std::size_t nonce_bytes) {
    stage_ = Stage::idle;
    if ((key != nullptr && key_bytes != kKeyBytes) || (nonce != nullptr && nonce_bytes != kNonceBytes)) return false;
    encrypts_ = encrypts;
    has_tag_ = false;
    if (key != nullptr) IMB_AES128_GCM_PRE(routines(), key, &key_);
    has_key_ |= key != nullptr;
    if (nonce == nullptr) return true;
    std::copy_n(nonce, kNonceBytes, nonce_.begin());
    if (has_key_) stage_ = Stage::has_nonce;
    return has_key_;
  }

  bool authenticate(std::span<const u8> header) {
    if (stage_ != Stage::has_nonce) return false;
    IMB_AES128_GCM_INIT(routines(), &key_, &record_, nonce_.data(), header.data(), header.size());
    stage_ = Stage::open;
    return true;
  }

  bool transform(std::span<const u8> from, u8* to) {
    if (stage_ != Stage::open) return false;
    if (encrypts_)
      IMB_AES128_GCM_ENC_UPDATE(routines(), &key_, &record_, to, from.data(), from.size());
    else
      IMB_AES128_GCM_DEC_UPDATE(routines(), &key_, &record_, to, from.data(), from.size());
    return true;
  }

  bool finish() {
    if (std::exchange(stage_, Stage::idle) != Stage::open) return false;
    if (encrypts_) {
      IMB_AES128_GCM_ENC_FINALIZE(routines(), &key_, &record_, tag_.data(), kTagBytes);
      return has_tag_ = true;
    }
    std::array<u8, kTagBytes> computed{};
    IMB_AES128_GCM_DEC_FINALIZE(routines(), &key_, &record_, computed.data(), kTagBytes);
    return has_tag_ && CRYPTO_memcmp(computed.data(), tag_.data(), kTagBytes) == 0;
  }

  bool expect_tag(const OSSL_PARAM& tag) {
    if (encrypts_ || tag.data == nullptr || tag.data_size != kTagBytes) return false;
    std::copy_n(static_cast<const u8*>(tag.data), kTagBytes, tag_.begin());
    return has_tag_ = true;
  }

  bool give_tag(OSSL_PARAM& tag) const {
    return encrypts_ && has_tag_ && OSSL_PARAM_set_octet_string(&tag, tag_.data(), kTagBytes) == 1;
  }

 private:
  enum class Stage : u8 { idle, has_nonce, open };

  gcm_key_data key_{};
  gcm_context_data record_{};
  std::array<u8, kNonceBytes> nonce_{};
  std::array<u8, kTagBytes> tag_{};
  Stage stage_ = Stage::idle;
  bool encrypts_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
};

// ---- What OpenSSL calls. See provider-cipher(7). ----

Cipher& cipher_at(void* context) { return *static_cast<Cipher*>(context); }

void* make_cipher(void* /*provider*/) { return new (std::nothrow) Cipher; }

void free_cipher(void* context) { delete static_cast<Cipher*>(context); }

/// OpenSSL converts each number to the type that the caller has asked for.
int describe_cipher(OSSL_PARAM* wanted) {
  constexpr std::array<std::pair<std::string_view, std::size_t>, 7> kFacts{{{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
                                                                            {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                                                            {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
                                                                            {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                                            {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                                            {OSSL_CIPHER_PARAM_AEAD, 1},
                                                                            {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  for (; wanted != nullptr && wanted->key != nullptr; ++wanted) {
    const std::string_view name = wanted->key;
    const auto* fact = std::ranges::find(kFacts, name, [](const auto& each) { return each.first; });
    if (fact != kFacts.end() && OSSL_PARAM_set_size_t(wanted, fact->second) != 1) return 0;
  }
  return 1;
}

int get_parameters(void* context, OSSL_PARAM* wanted) {
  OSSL_PARAM* const tag = OSSL_PARAM_locate(wanted, OSSL_CIPHER_PARAM_AEAD_TAG);
  return int(describe_cipher(wanted) == 1 && (tag == nullptr || cipher_at(context).give_tag(*tag)));
}

int set_parameters(void* context, const OSSL_PARAM* given) {
  for (; given != nullptr && given->key != nullptr; ++given) {
    const std::string_view name = given->key;
    std::size_t bytes = 0;
    const bool is_taken =
        name == OSSL_CIPHER_PARAM_AEAD_TAG
            ? cipher_at(context).expect_tag(*given)
            : name == OSSL_CIPHER_PARAM_AEAD_IVLEN && OSSL_PARAM_get_size_t(given, &bytes) == 1 && bytes == kNonceBytes;
    if (!is_taken) return 0;
  }
  return 1;
}

template <bool Encrypts>
int begin(void* context, const u8* key, std::size_t key_bytes, const u8* nonce, std::size_t nonce_bytes,
          const OSSL_PARAM* given) {
  return int(cipher_at(context).begin(Encrypts, key, key_bytes, nonce, nonce_bytes) &&
             set_parameters(context, given) == 1);
}

/// Bytes that come with no place for the result are only authenticated.
int update(void* context, u8* to, std::size_t* written, std::size_t room, const u8* from, std::size_t size) {
  *written = size;
  if (from == nullptr) return int(size == 0);
  if (to == nullptr) return int(cipher_at(context).authenticate({from, size}));
  return int(size <= room && cipher_at(context).transform({from, size}, to));
}

int finish(void* context, u8* /*to*/, std::size_t* written, std::size_t /*room*/) {
  *written = 0;
  return int(cipher_at(context).finish());
}

OSSL_DISPATCH entry(int id, auto* function) { return {id, reinterpret_cast<void (*)()>(function)}; }

const OSSL_ALGORITHM* algorithms_for(void* /*provider*/, int operation, int* must_not_be_cached) {
  static const std::array functions{entry(OSSL_FUNC_CIPHER_NEWCTX, &make_cipher),
                                    entry(OSSL_FUNC_CIPHER_FREECTX, &free_cipher),
                                    entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, &begin<true>),
                                    entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, &begin<false>),
                                    entry(OSSL_FUNC_CIPHER_UPDATE, &update),
                                    entry(OSSL_FUNC_CIPHER_FINAL, &finish),
                                    entry(OSSL_FUNC_CIPHER_GET_PARAMS, &describe_cipher),
                                    entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, &get_parameters),
                                    entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, &set_parameters),
                                    OSSL_DISPATCH{}};
  static const std::array ciphers{OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=ipsec-mb", functions.data()},
                                  OSSL_ALGORITHM{}};
  *must_not_be_cached = 0;
  return operation == OSSL_OP_CIPHER ? ciphers.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered, void** provider) {
  static const std::array functions{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, &algorithms_for), OSSL_DISPATCH{}};
  *offered = functions.data();
  *provider = nullptr;
  return 1;
}

}  // namespace

OSSL_LIB_CTX* fast_cipher_library() {
  // Never freed, because a connection may outlive main().
  static OSSL_LIB_CTX* const library = []() -> OSSL_LIB_CTX* {
    if (routines() == nullptr) return nullptr;
    OSSL_LIB_CTX* const made = OSSL_LIB_CTX_new();
    ensure(made != nullptr && OSSL_PROVIDER_add_builtin(made, "ipsec-mb", start_provider) == 1 &&
               OSSL_PROVIDER_load(made, "default") != nullptr && OSSL_PROVIDER_load(made, "ipsec-mb") != nullptr &&
               EVP_set_default_properties(made, "?provider=ipsec-mb") == 1,
           "OpenSSL cannot load its ciphers");
    return made;
  }();
  return library;
}

}  // namespace tickgrid::net
