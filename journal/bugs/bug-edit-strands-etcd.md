# A changed `base_port` or `insecure` stranded etcd

**How it showed.** The manual allowed the edit. The run then never resumed, and nothing named the cause. Found by a model that tested durability.

**Cause.** etcd keeps its members' URLs in its data, and ignores those on its command line once it has any.

**Fix.** A member that has served notes its URL inside etcd's data. `node` refuses a cluster file that gives another, and names the setting and its old value.
To note the settings at the start would be wrong for an older folder: it would keep the edited value, and refuse the right one.

**Test.** `test_a_node_names_the_edit_that_would_strand_its_member`.

**What is left.** A folder of an older build has no such note until it has served once.
