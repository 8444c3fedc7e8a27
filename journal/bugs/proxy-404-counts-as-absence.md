# GX8: a proxy's own 404 page counted as proof that an object is missing

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** `verify` called an intact repository damaged, and `restore --skip-damaged` left a sealed envelope out.

**Cause.** minio-go assigns the code `NoSuchKey` to any 404 whose body it cannot decode.

**Fix.** Only a decoded S3 error document proves an absence. The archive uses the same function. The finder's script passes.

**Tests.** `TestErrorPageOfProxyProvesNoAbsence`.

**Cost.** A gateway that replaces the body of a real `NoSuchKey` makes the store fail instead.
