version: 2
sources:
  - name: shop
    schema: public
    tables:
      - name: sale
models:
  - name: daily_total
    description: Each day's takings
    columns:
      - name: sold_on
        data_tests: [unique, not_null]
