#include "net/fast_cipher.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include "unit/host/harness.hpp"

namespace tickgrid::runtime {
namespace {

constexpr int kTagBytes = 16;
constexpr int kHeaderBytes = 5;

/// Makes the calls that OpenSSL's TLS 1.3 makes. A record is its header, its contents and its tag.
class Records {
 public:
  Records(OSSL_LIB_CTX* library, bool encrypts)
      : cipher_(EVP_CIPHER_fetch(library, "id-aes128-GCM", nullptr), EVP_CIPHER_free) {
    EXPECT_EQ(EVP_CipherInit_ex(context_.get(), cipher_.get(), nullptr, nullptr, nullptr, int(encrypts)), 1);
    EXPECT_EQ(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, std::array<u8, 16>{1, 2, 3}.data(), nullptr, -1), 1);
  }

  std::string_view provider() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())); }

  /// Works in place, and returns whether it has succeeded. Without a number it sets no nonce.
  bool apply(std::string& record, std::optional<u8> number) {
    EVP_CIPHER_CTX* const context = context_.get();
    u8* const header = reinterpret_cast<u8*>(record.data());
    u8* const contents = header + kHeaderBytes;
    const int size = int(record.size()) - kHeaderBytes - kTagBytes;
    const bool encrypts = EVP_CIPHER_CTX_is_encrypting(context) == 1;
    const std::array<u8, 12> nonce{number.value_or(0)};
    int count = 0;
    return (!number || EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) == 1) &&
           (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, contents + size) == 1) &&
           EVP_CipherUpdate(context, nullptr, &count, header, kHeaderBytes) == 1 &&
           EVP_CipherUpdate(context, contents, &count, contents, size) == 1 && count == size &&
           EVP_CipherFinal_ex(context, contents + size, &count) == 1 &&
           (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, contents + size) == 1);
  }

 private:
  std::unique_ptr<EVP_CIPHER, void (*)(EVP_CIPHER*)> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

std::string record_of(std::size_t size) { return std::string(patterned(kHeaderBytes + size + kTagBytes, size).text()); }

class FastCipher : public testing::Test {
 protected:
  void SetUp() override {
    if (net::fast_cipher_library() == nullptr) GTEST_SKIP() << "this processor has no AES on 512 bits";
    ASSERT_EQ(sealer.provider(), "ipsec-mb");
  }

  Records sealer{net::fast_cipher_library(), true};
  Records opener{net::fast_cipher_library(), false};
};

TEST_F(FastCipher, GivesTheBytesOfOpenSslsOwnAtEverySize) {
  Records theirs(nullptr, true);
  ASSERT_EQ(theirs.provider(), "default");
  for (std::size_t size = 1; size <= 16 * KiB + 256; size += size < 2 * KiB ? 1 : 7) {
    const std::string plain = record_of(size);
    std::string record = plain;
    std::string expected = plain;
    ASSERT_TRUE(sealer.apply(record, u8(size)) && theirs.apply(expected, u8(size)) && record == expected) << size;
    ASSERT_TRUE(opener.apply(record, u8(size)) && record.starts_with(plain.substr(0, kHeaderBytes + size))) << size;
  }
}

TEST_F(FastCipher, RefusesEveryChangedBitAndAnotherNonce) {
  std::string sealed = record_of(300);
  ASSERT_TRUE(sealer.apply(sealed, 1));
  for (std::size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    std::string changed = sealed;
    changed[bit / 8] = char(changed[bit / 8] ^ 1 << bit % 8);
    EXPECT_FALSE(opener.apply(changed, 1)) << bit;
  }
  std::string copy = sealed;
  EXPECT_FALSE(opener.apply(copy, 2));
  EXPECT_TRUE(opener.apply(sealed, 1));
}

TEST_F(FastCipher, SealsNothingWithoutANewNonce) {
  std::string record = record_of(300);
  EXPECT_FALSE(sealer.apply(record, std::nullopt));
  EXPECT_TRUE(sealer.apply(record, 1));
  EXPECT_FALSE(sealer.apply(record, std::nullopt));
}

}  // namespace
}  // namespace tickgrid::runtime
