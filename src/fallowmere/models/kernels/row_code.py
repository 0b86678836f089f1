"""Emits the kernels that work on each row by itself."""

from fallowmere.models.kernels.compiler import Array, Emitter, Value


def emit_likelihood(
    code: Emitter,
    row_count: Value,
    outcome_count: Value,
    limits: Array,
    intercepts: Array,
    logits: Array,
    false_positive_logits: Array,
    offsets: Array,
    has_offsets: Value,
    indicators: Array,
    weights: Array,
    joint: Array,
    scores: Array,
    false_positive_gradient: Array,
    row_results: Array,
    lane_sums: Array,
) -> None:
    """Evaluate `fallowmere.models.fraud.likelihood`, which describes the model and the arrays.

    `limits` has the largest false-positive logit and the least log-probability. `intercepts`, `offsets`,
    `joint` and `lane_sums` have an entry for each outcome of a fraud, and then of a legitimate row.
    Without `has_offsets`, `offsets` must still be that large: a masked load of unmapped memory can be slow.
    """
    lanes, zero, one = code.target.lane_count, code.create_constant(0), code.create_constant(1)
    max_logit, min_exponent = (code.broadcast(limits, index) for index in (0, 1))
    with code.loop(row_count, lanes) as row:
        mask = code.create_mask(row_count - row)

        def load(array: Value, index: Value | int) -> Value:
            return code.load(array, row_count * index + row, mask)

        def store(vector: Value, array: Value, index: Value | int) -> None:
            code.store(vector, array, row_count * index + row, mask)

        def list_classes(outcome: Value) -> list[Value]:
            return [outcome, outcome + outcome_count]

        def load_false_positive_logit(outcome: Value) -> Value:
            """Return 0 for outcome 0, whose empty mask reads no memory."""
            is_source = code.create_mask((row_count - row) * outcome.limit(">", 1))
            return code.load(false_positive_logits, row_count * (outcome - 1).limit("<", 0) + row, is_source)

        offset_mask = code.create_mask((row_count - row) * has_offsets)

        def compute_exponents(outcome: Value) -> list[Value]:
            terms = load(logits, 0), load_false_positive_logit(outcome).limit(">", max_logit)
            return [
                term
                + code.broadcast(intercepts, index)
                + code.load(offsets, row_count * index + row, offset_mask)
                for term, index in zip(terms, list_classes(outcome), strict=True)
            ]

        largest = [zero]  # The exponent of a legitimate row with outcome 0.
        with code.loop(outcome_count, 1, largest) as outcome:
            for exponent in compute_exponents(outcome):
                largest[0] = exponent.limit("<", largest[0])
        # The masses of both classes, and the posterior of the recorded outcome. `scores` gets the posteriors.
        sums = [zero] * 3
        with code.loop(outcome_count, 1, sums) as outcome:
            exponents = compute_exponents(outcome)
            fraud, legitimate = (
                code.exponentiate((item - largest[0]).limit("<", min_exponent)) for item in exponents
            )
            odds = (exponents[1] - exponents[0]).limit("<", min_exponent).limit(">", min_exponent * -1)
            posterior = one / (code.exponentiate(odds) + 1)
            for vector, index in zip((fraud, legitimate), list_classes(outcome), strict=True):
                store(vector, joint, index)
            store(posterior, scores, outcome)
            sums[:] = sums[0] + fraud, sums[1] + legitimate, sums[2] + posterior * load(indicators, outcome)
        # The normalized probabilities, and the derivatives.
        inverse, weight, fraud_probability = one / (sums[0] + sums[1]), load(weights, 0), sums[2]
        prior, curvature = sums[0] * inverse, [zero]
        with code.loop(outcome_count, 1, curvature) as outcome:
            fraud, legitimate = (load(joint, index) * inverse for index in list_classes(outcome))
            score, indicator = load(scores, outcome) - prior, load(indicators, outcome)
            store(score, scores, outcome)
            curvature[0] += (fraud + legitimate) * score * score
            gradients = (
                weight * (fraud - indicator * fraud_probability),
                weight * (legitimate - indicator * (one - fraud_probability)),
            )
            for vector, gradient, index in zip(
                (fraud, legitimate), gradients, list_classes(outcome), strict=True
            ):
                store(vector, joint, index)
                code.store(code.load(lane_sums, index * lanes) + gradient, lane_sums, index * lanes)
            is_unlimited = load_false_positive_logit(outcome).compare("<", max_logit)
            store(is_unlimited.select(gradients[1], 0), false_positive_gradient, outcome)
        results = prior, fraud_probability, weight * (prior - fraud_probability), weight * curvature[0]
        for position, vector in enumerate(results):
            store(vector, row_results, position)


def emit_table_sums(
    code: Emitter,
    row_count: Value,
    column_count: Value,
    indices: Array,
    values: Array,
    column_stride: Value,
    width: Value,
    sums: Array,
    sum_count: Value,
) -> None:
    """Add `values[column * column_stride + unit, row]` to `sums[unit, indices[column, row]]`."""
    with code.loop(column_count) as column, code.loop(width) as unit, code.loop(row_count) as row:
        index = code.load_index(indices, column * row_count + row)
        code.add_element(
            values, (column * column_stride + unit) * row_count + row, sums, unit * sum_count + index
        )
