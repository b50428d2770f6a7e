# S31, S38, R33 and R32: credentials as editors and Secrets save them

**Found by** independent tests of logins and of the manifests.

| | How it showed |
|---|---|
| S31 | A byte order mark counted as part of a password. Writers were locked out, and the mark of an empty `admin.next.password` was itself a login. |
| S38 | A gateway took a `ca.crt` of which it could read only the second certificate, and stopped trusting its cluster. |
| R33 | A password in a variable kept its line end. |
| R32 | `tutti certs` ended each password with a line feed, which a Secret passed on to the application. |

**Cause.** Each of six sources turned bytes into a credential in its own way. Go's readers of PEM also pass over a block that they cannot read.

**Fix.** Every file and variable goes through `auth.textOf`, which honours a byte order mark, and refuses what is not text. A file of certificates is used only if all of them can be read.
A running node ignores a role's file that has become empty, as it is during `slow-command > write.password`. Passwords are written without a line end, except to a terminal.

An independent test of this fix found that it locked out an application which sends the line feed, where the nodes had the same one in a variable. So a login may now end in one line end. Accepting any space would have let a caller take all of a gateway's accounts with one password.

We did not try to repair PEM that is indented or run together, since OpenSSL refuses it too. The error names the cause.

**Tests.** Those in `auth/text_test.go`. `lab/kubernetes` now makes its Secret from the files of `tutti certs`.

**Cost.** A role is turned off by removing its file, and no longer by emptying it.
