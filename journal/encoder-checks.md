# Checking a custom encoder

## Problem

An LSTM without `batch_first`, functional dropout, and attention with every code masked all passed `init`. They gave
predictions that depended on other subjects, changed between runs, or were NaN. The only probe was one dense batch in training mode.

## Decision

`init` runs seven rows, from all codes present to none, twice as a batch and once each alone. It does so at version 0 and at
perturbed weights, because a gate that starts at zero hides a dependence until it is trained. Looking at layer types instead would
miss every functional form. The tolerance is relative to the largest output: 2e-4, or 4e-2 under bfloat16.

It accepted all 36 valid cases tried: a masked 6-layer transformer, a bidirectional LSTM, a convolution with weight normalization
and a 9-layer bfloat16 MLP, at 1, 37 and 200 codes with 3 seeds.

No probe proves that outputs are finite, so `evaluate` and `predict` also check every real output. They repeat the dependence check for
exports that predate it. [So do sites](stored-encoder-that-mixes-rows.md).
