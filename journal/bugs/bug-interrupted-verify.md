# An interrupted verify left its copy of etcd's data behind

**How it showed.** After Ctrl-C, `verify --dir` of a stopped run left 200 MB or more in the temporary folder. `export` uses the same code.
Found by a developer, while fixing [another](bug-verify-vouches-for-lost-runs.md).

**Cause.** Only a destructor removed the copy.

**Fix.** On a signal the process turns into a shell that removes the folder, and then dies of that signal. The exec ends all
its threads, and so its members of etcd, which would otherwise go on writing there. After SIGKILL or a crash, the next such
command removes the folders of this user's that nobody has locked.

**Test.** `tests/cluster/test_interrupted_verify.py`.

**Cost.** None that was seen. Without `/bin/sh`, the folder waits for the next command.
