# A custom model with `nn.Embedding(sparse=True)` failed

**Finder.** The developers.

**Symptom.** Its first gradient raised an error in PyTorch.

**Cause.** The adapter passes each weight as a view of one flat block. Autograd cannot take a sparse gradient through a view.

**Fix.** The adapter clears `sparse` on its own copy of the modules. The option only chooses the gradient's storage, and uploads select the changed rows anyway.

**Open.** A direct call of `functional.embedding(..., sparse=True)` is not changed.

**Test.** `test_sparse_embedding_has_the_gradients_of_a_dense_one`.
