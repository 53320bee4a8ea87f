# The baseline

The first version that did the main job from start to finish is commit
`6eb0c89b23daab0a4cbb5780fc04af5ceddcf27b`, tagged `baseline`. Later versions are measured against it.
